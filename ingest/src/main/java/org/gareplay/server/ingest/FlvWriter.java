package org.gareplay.server.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.gareplay.server.ingest.RtmpChunkStream.Message;
import org.jspecify.annotations.Nullable;

/**
 * Writes one RTMP sender's media as FLV that starts with both tracks, because ffmpeg decodes only
 * the tracks that its short probe finds.
 */
final class FlvWriter implements Closeable {
  static final int AUDIO = 8;
  static final int VIDEO = 9;

  private static final int AGGREGATE = 22;
  private static final int TAG_HEADER_BYTES = 11;
  private static final int AAC_FORMAT = 10;
  private static final int EXTENDED_AUDIO_FORMAT = 9;
  private static final int AVC_CODEC = 7;

  /** How far apart the tracks may start in the output; less than ffmpeg's probe. */
  private static final int MAX_START_OFFSET_MS = 100;

  private static final int MAX_HELD_COUNT = 64;

  /** Version 1 with audio and video, then the size of the previous tag. */
  private static final byte[] HEADER = {'F', 'L', 'V', 1, 5, 0, 0, 0, 9, 0, 0, 0, 0};

  /** The sequence header of stereo AAC-LC at 48 kHz, which a sender's own header replaces. */
  private static final byte[] AAC_HEADER = {(byte) 0xaf, 0, 0x11, (byte) 0x90};

  /** A silent frame. Without any, ffmpeg fails at the end, before it returns the last picture. */
  private static final byte[] AAC_FRAME = {
    (byte) 0xaf, 1, 0x21, 0x10, 0x04, 0x60, (byte) 0x8c, 0x1c
  };

  private final OutputStream output;
  private final AtomicReference<@Nullable Message> lateAudio;
  private final List<Message> heldMessages = new ArrayList<>();
  private @Nullable Message firstPicture;
  private @Nullable Message assumedAudio;
  private boolean started;

  /**
   * {@code lateAudio} keeps the first tag of a late track in another codec for the next connection.
   */
  FlvWriter(OutputStream output, AtomicReference<@Nullable Message> lateAudio) {
    this.output = output;
    this.lateAudio = lateAudio;
  }

  boolean hasStarted() {
    return started;
  }

  /** Ignores messages without media. */
  void writeMessage(Message message) throws IOException {
    if (message.type() == AGGREGATE) {
      writeAggregate(message);
    } else {
      writeMedia(message);
    }
    output.flush();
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
          new Message(
              tags.get(offset),
              aggregate.timestampMs() + delayMs,
              Arrays.copyOfRange(aggregate.body(), start, end)));
      offset = end + Integer.BYTES;
    }
  }

  private static int readTimestampMs(ByteBuffer tags, int offset) {
    return Integer.rotateRight(tags.getInt(offset + Integer.BYTES), 8);
  }

  private void writeMedia(Message message) throws IOException {
    // Some encoders announce AAC with an empty sequence header, which declares nothing.
    int minBytes =
        message.body().length > 0
                && message.type() == AUDIO
                && getAudioFormat(message) == AAC_FORMAT
            ? 3
            : 1;
    if ((message.type() != AUDIO && message.type() != VIDEO) || message.body().length < minBytes) {
      return;
    }
    if (!started) {
      holdMessage(message);
      return;
    }
    if (message.type() == AUDIO && assumedAudio != null) {
      if (getAudioFormat(message) != getAudioFormat(assumedAudio)) {
        lateAudio.set(getAudioFormat(message) == AAC_FORMAT ? null : message);
        throw new ProtocolException(
            "its audio started late in an unexpected codec; it must connect once more");
      }
      assumedAudio = null;
    }
    writeTag(message);
  }

  private void holdMessage(Message message) throws IOException {
    heldMessages.add(message);
    if (firstPicture == null) {
      heldMessages.removeIf(
          held ->
              message.type() == AUDIO
                  && !isSequenceHeader(held)
                  && message.timestampMs() - held.timestampMs() > MAX_START_OFFSET_MS);
      if (heldMessages.size() > MAX_HELD_COUNT) {
        heldMessages.remove(MAX_HELD_COUNT - 1);
      }
      if (message.type() == AUDIO || isSequenceHeader(message)) {
        return;
      }
      firstPicture = message;
    }
    int startMs = firstPicture.timestampMs();
    if (heldMessages.stream().noneMatch(held -> held.type() == AUDIO)) {
      if (message.timestampMs() - startMs < MAX_START_OFFSET_MS
          && heldMessages.size() < MAX_HELD_COUNT) {
        return;
      }
      Message previous = lateAudio.get();
      assumedAudio = new Message(AUDIO, startMs, previous == null ? AAC_HEADER : previous.body());
      heldMessages.add(0, assumedAudio);
      if (previous == null) {
        heldMessages.add(1, new Message(AUDIO, startMs, AAC_FRAME));
      }
    }
    writeHeldMessages();
  }

  @Override
  public void close() throws IOException {
    try (output) {
      if (!started) {
        writeHeldMessages();
      }
    }
  }

  private void writeHeldMessages() throws IOException {
    started = true;
    output.write(HEADER);
    for (Message held : heldMessages) {
      writeTag(held);
    }
    heldMessages.clear();
  }

  private static int getAudioFormat(Message audio) {
    return (audio.body()[0] & 0xff) >> 4;
  }

  /** Enhanced RTMP has the packet type in the first byte, where only 1 and 3 are frames. */
  private static boolean isSequenceHeader(Message message) {
    int lowBits = message.body()[0] & 0x0f;
    boolean audio = message.type() == AUDIO;
    if (audio ? getAudioFormat(message) == EXTENDED_AUDIO_FORMAT : message.body()[0] < 0) {
      return lowBits != 1 && lowBits != 3;
    }
    return (audio ? getAudioFormat(message) == AAC_FORMAT : lowBits == AVC_CODEC)
        && message.body().length > 1
        && message.body()[1] == 0;
  }

  private void writeTag(Message message) throws IOException {
    int tagBytes = TAG_HEADER_BYTES + message.body().length;
    output.write(
        ByteBuffer.allocate(tagBytes + Integer.BYTES)
            .putInt(message.type() << 24 | message.body().length)
            .putInt(Integer.rotateLeft(message.timestampMs(), 8))
            .position(TAG_HEADER_BYTES)
            .put(message.body())
            .putInt(tagBytes)
            .array());
  }
}
