package org.gareplay.emulator.channel;

import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;

/**
 * One broadcast frame. All receivers share the instance, so {@code payload} must not be modified.
 *
 * @param sizeBytes the payload size on the air; it exceeds {@code payload.length} if the driver
 *     omits symbol bytes
 * @param controlBytes the part of {@code sizeBytes} that counts as control airtime
 * @param attachment driver data that the channel passes through; null on a corrupted copy
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are shared without copying and never compared.
public record Frame(
    byte[] payload,
    int sizeBytes,
    int controlBytes,
    Rate rate,
    int powerDbm,
    @Nullable Object attachment) {

  public Frame {
    if (sizeBytes < payload.length || sizeBytes > RadioProfile.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "sizeBytes must be between payload.length (%d) and %d, got %d"
              .formatted(payload.length, RadioProfile.MAX_FRAME_BYTES, sizeBytes));
    }
    if (controlBytes < 0 || controlBytes > sizeBytes) {
      throw new IllegalArgumentException(
          "controlBytes must be between 0 and sizeBytes (%d), got %d"
              .formatted(sizeBytes, controlBytes));
    }
  }

  public Frame(byte[] payload, int controlBytes, Rate rate, int powerDbm) {
    this(payload, payload.length, controlBytes, rate, powerDbm, null);
  }
}
