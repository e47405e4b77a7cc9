package org.gareplay.server.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gareplay.server.ingest.RtmpChunkStream.Message;

/** Writes one RTMP sender's media as FLV. */
final class FlvWriter implements Closeable {
  static final int AUDIO = 8;
  static final int VIDEO = 9;
  static final int TAG_HEADER_BYTES = 11;

  private static final int AGGREGATE = 22;

  private final OutputStream output;

  FlvWriter(OutputStream output) throws IOException {
    this.output = output;
    output.write(createHeader(/* audio= */ true));
  }

  /** Returns version 1 of the header, and the size of the previous tag. */
  static byte[] createHeader(boolean audio) {
    return new byte[] {'F', 'L', 'V', 1, (byte) (audio ? 5 : 1), 0, 0, 0, 9, 0, 0, 0, 0};
  }

  /** Returns a tag and its size. */
  static byte[] createTag(int type, int timestampMs, byte[] body) {
    int tagBytes = TAG_HEADER_BYTES + body.length;
    return ByteBuffer.allocate(tagBytes + Integer.BYTES)
        .putInt(type << 24 | body.length)
        .putInt(Integer.rotateLeft(timestampMs, 8))
        .position(TAG_HEADER_BYTES)
        .put(body)
        .putInt(tagBytes)
        .array();
  }

  static int readTimestampMs(ByteBuffer tags, int offset) {
    return Integer.rotateRight(tags.getInt(offset + Integer.BYTES), 8);
  }

  /** Ignores messages without media. */
  void writeMessage(Message message) throws IOException {
    if (message.type() == AGGREGATE) {
      writeAggregate(message);
    } else {
      writeMedia(message.type(), message.timestampMs(), message.body());
    }
    output.flush();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  /** The body is FLV tags, timed relative to the first (RTMP specification 1.0, section 7.1.6). */
  private void writeAggregate(Message aggregate) throws IOException {
    ByteBuffer tags = ByteBuffer.wrap(aggregate.body());
    int offset = 0;
    while (offset < tags.limit()) {
      int start = offset + TAG_HEADER_BYTES;
      int end = start > tags.limit() ? start : start + (tags.getInt(offset) & 0xffffff);
      if (end > tags.limit()) {
        throw new ProtocolException("it sent a truncated aggregate message");
      }
      int delayMs = readTimestampMs(tags, offset) - readTimestampMs(tags, 0);
      writeMedia(
          tags.get(offset),
          aggregate.timestampMs() + delayMs,
          Arrays.copyOfRange(aggregate.body(), start, end));
      offset = end + Integer.BYTES;
    }
  }

  private void writeMedia(int type, int timestampMs, byte[] body) throws IOException {
    if (type == AUDIO || type == VIDEO) {
      output.write(createTag(type, timestampMs, body));
    }
  }
}
