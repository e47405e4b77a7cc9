package org.gareplay.server.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Moves a channel to an I/O thread after its TLS handshake, which costs as much as a hundred
 * messages. A burst of handshakes then delays no established connection. Input waits for the move,
 * so that all answers are written by one thread.
 */
final class HandshakeGate extends ChannelInboundHandlerAdapter {
  private final EventLoopGroup workers;
  private final Queue<Object> heldInput = new ArrayDeque<>(1);

  HandshakeGate(EventLoopGroup workers) {
    this.workers = workers;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    heldInput.add(input);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      EventLoops.moveChannel(context.channel(), workers, () -> releaseInput(context));
    }
    context.fireUserEventTriggered(event);
  }

  private void releaseInput(ChannelHandlerContext context) {
    for (Object input; (input = heldInput.poll()) != null; ) {
      context.fireChannelRead(input);
    }
    context.fireChannelReadComplete();
    context.pipeline().remove(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    heldInput.forEach(ReferenceCountUtil::release);
    heldInput.clear();
  }
}
