package org.gareplay.server.transport;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;

/**
 * Writes a small response asynchronously after its handler has returned, so a client that reads
 * nothing holds no thread. A larger one is streamed, and its handler must limit its concurrency.
 * Jetty's BufferedResponseHandler does not suffice, because its last write blocks the servlet.
 */
final class DeferredResponseHandler extends Handler.Wrapper {
  static final int MAX_DEFERRED_BYTES = 32 << 10;

  DeferredResponseHandler(Handler next) {
    super(next);
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    DeferredResponse deferred = new DeferredResponse(request, response);
    return super.handle(
        request,
        deferred,
        Callback.from(() -> deferred.writeDeferredBytes(callback), callback::failed));
  }

  private static final class DeferredResponse extends Response.Wrapper {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private boolean written;
    private boolean streaming;
    private boolean complete;

    DeferredResponse(Request request, Response response) {
      super(request, response);
    }

    @Override
    public void write(boolean last, ByteBuffer content, Callback callback) {
      written = true;
      complete = last;
      if (streaming) {
        super.write(last, content, callback);
        return;
      }
      if (BufferUtil.hasContent(content)) {
        bytes.writeBytes(BufferUtil.toArray(content));
        content.position(content.limit());
      }
      streaming = bytes.size() > MAX_DEFERRED_BYTES;
      if (streaming) {
        super.write(last, ByteBuffer.wrap(bytes.toByteArray()), callback);
      } else {
        callback.succeeded();
      }
    }

    void writeDeferredBytes(Callback callback) {
      if (written && !streaming) {
        super.write(true, ByteBuffer.wrap(bytes.toByteArray()), callback);
      } else {
        callback.succeeded();
      }
    }

    @Override
    public boolean isCommitted() {
      return written || super.isCommitted();
    }

    @Override
    public boolean hasLastWrite() {
      return complete;
    }
  }
}
