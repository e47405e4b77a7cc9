package org.gareplay.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToByteEncoder;
import java.nio.ByteBuffer;
import java.util.List;

/** Writes messages with their int32 lengths into one buffer, on the connection's I/O thread. */
final class FrameEncoder extends MessageToByteEncoder<List<OutboundMessage>> {
  @Override
  protected ByteBuf allocateBuffer(
      ChannelHandlerContext context, List<OutboundMessage> messages, boolean preferDirect) {
    int sizeBytes = 0;
    for (OutboundMessage message : messages) {
      sizeBytes += Integer.BYTES + message.sizeBytes();
    }
    return context.alloc().ioBuffer(sizeBytes);
  }

  @Override
  protected void encode(
      ChannelHandlerContext context, List<OutboundMessage> messages, ByteBuf frames) {
    ByteBuffer output = frames.nioBuffer(0, frames.capacity());
    for (OutboundMessage message : messages) {
      message.writer().accept(output.putInt(message.sizeBytes()));
    }
    frames.writerIndex(output.position());
  }
}
