package org.gareplay.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Splits a TCP stream into messages, each prefixed by its big-endian int32 length. */
final class FrameDecoder extends ByteToMessageDecoder {
  private int maxMessageBytes;

  FrameDecoder(int maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  void setMaxMessageBytes(int maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  boolean hasPartialMessage() {
    return actualReadableBytes() > 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    long length = input.getUnsignedInt(input.readerIndex());
    if (length > maxMessageBytes) {
      input.skipBytes(input.readableBytes());
      throw new TooLongFrameException(
          "message has " + length + " bytes, limit is " + maxMessageBytes);
    }
    if (input.readableBytes() >= Integer.BYTES + length) {
      byte[] message = new byte[(int) length];
      input.skipBytes(Integer.BYTES).readBytes(message);
      output.add(message);
    }
  }
}
