package org.gareplay.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToByteEncoder;

/** Writes a message with its int32 length, on the connection's I/O thread. */
final class FrameEncoder extends MessageToByteEncoder<OutboundMessage> {
  @Override
  protected ByteBuf allocateBuffer(
      ChannelHandlerContext context, OutboundMessage message, boolean preferDirect) {
    return context.alloc().ioBuffer(Integer.BYTES + message.sizeBytes());
  }

  @Override
  protected void encode(ChannelHandlerContext context, OutboundMessage message, ByteBuf frame) {
    frame.writeInt(message.sizeBytes());
    message.writer().accept(frame.nioBuffer(frame.writerIndex(), message.sizeBytes()));
    frame.writerIndex(frame.writerIndex() + message.sizeBytes());
  }
}
