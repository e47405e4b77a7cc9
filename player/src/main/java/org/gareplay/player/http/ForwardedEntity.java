package org.gareplay.player.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;
import org.apache.hc.core5.io.Closer;
import org.apache.hc.core5.util.Timeout;

/** A request body that closes its connection if its source fails or its receiver stops reading. */
public final class ForwardedEntity extends HttpEntityWrapper {
  private static final int BUFFER_BYTES = 16 << 10;

  /** Reading the body failed, which says nothing about the server. */
  public static final class SourceException extends IOException {
    private static final long serialVersionUID = 1L;

    private SourceException(IOException cause) {
      super("the request body is incomplete: " + cause.getMessage(), cause);
    }
  }

  private final Socket tcpSocket;
  private final ScheduledExecutorService timer;
  private final Timeout writeTimeout;

  ForwardedEntity(
      HttpEntity source, Socket tcpSocket, ScheduledExecutorService timer, Timeout writeTimeout) {
    super(source);
    this.tcpSocket = tcpSocket;
    this.timer = timer;
    this.writeTimeout = writeTimeout;
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    InputStream input = getContent();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int count = readSource(input, buffer); count >= 0; count = readSource(input, buffer)) {
      Future<?> abort =
          timer.schedule(
              () -> Closer.closeQuietly(tcpSocket),
              writeTimeout.getDuration(),
              writeTimeout.getTimeUnit());
      try {
        output.write(buffer, 0, count);
        output.flush();
      } finally {
        abort.cancel(false);
      }
    }
  }

  private int readSource(InputStream input, byte[] buffer) throws SourceException {
    try {
      return input.read(buffer);
    } catch (IOException e) {
      // HttpCore would otherwise send the last chunk, which makes the body look complete.
      Closer.closeQuietly(tcpSocket);
      throw new SourceException(e);
    }
  }
}
