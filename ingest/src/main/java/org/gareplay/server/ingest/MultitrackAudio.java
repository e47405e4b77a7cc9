package org.gareplay.server.ingest;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Extracts one track from the audio tags of Enhanced RTMP v2, whose track ids count from 0. */
final class MultitrackAudio {
  private static final int EXTENDED_FLAGS = FlvDemuxer.EXTENDED_AUDIO_FORMAT << 4;
  private static final int MULTITRACK_PACKET_TYPE = 5;
  private static final int ONE_TRACK = 0;
  private static final int MANY_CODECS = 2;
  private static final int SIZE_BYTES = 3;

  /** The FourCC {@code mp4a}, and the flags of a legacy tag, which every ffmpeg reads. */
  private static final int AAC_FOURCC = 0x6d703461;

  private static final byte LEGACY_AAC_FLAGS = (byte) 0xaf;

  private MultitrackAudio() {}

  /** Returns the body of a single-track tag, or null if {@code body} lacks {@code trackId}. */
  static byte @Nullable [] extractTrack(byte[] body, int trackId) {
    if (body.length < 2 || (body[0] & 0xff) != (EXTENDED_FLAGS | MULTITRACK_PACKET_TYPE)) {
      return trackId == 0 ? body : null;
    }
    int layout = body[1] >> 4 & 0xf;
    ByteBuffer fields = ByteBuffer.wrap(body).position(2);
    int fourCc = 0;
    for (boolean first = true; ; first = false) {
      boolean hasFourCc = first || layout == MANY_CODECS;
      int headerBytes =
          (hasFourCc ? Integer.BYTES : 0) + 1 + (layout == ONE_TRACK ? 0 : SIZE_BYTES);
      if (fields.remaining() < headerBytes) {
        return null;
      }
      fourCc = hasFourCc ? fields.getInt() : fourCc;
      int id = fields.get() & 0xff;
      int payloadBytes =
          layout == ONE_TRACK ? fields.remaining() : (fields.get() & 0xff) << 16 | fields.getChar();
      if (payloadBytes > fields.remaining()) {
        return null;
      }
      if (id == trackId) {
        return createBody(body[1] & 0xf, fourCc, fields.slice(fields.position(), payloadBytes));
      }
      fields.position(fields.position() + payloadBytes);
    }
  }

  private static byte @Nullable [] createBody(int packetType, int fourCc, ByteBuffer payload) {
    if (fourCc != AAC_FOURCC) {
      return ByteBuffer.allocate(1 + Integer.BYTES + payload.remaining())
          .put((byte) (EXTENDED_FLAGS | packetType))
          .putInt(fourCc)
          .put(payload)
          .array();
    }
    // A legacy tag has only the sequence start and coded frames, with the same numbers.
    return packetType > FlvDemuxer.CODED_FRAMES
        ? null
        : ByteBuffer.allocate(2 + payload.remaining())
            .put(LEGACY_AAC_FLAGS)
            .put((byte) packetType)
            .put(payload)
            .array();
  }
}
