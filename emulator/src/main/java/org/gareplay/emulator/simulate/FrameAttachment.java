package org.gareplay.emulator.simulate;

import org.gareplay.emulator.channel.Frame;
import org.gareplay.protocol.radio.EncodedFrame;
import org.jspecify.annotations.Nullable;

/** What all receivers of an undamaged frame share. */
record FrameAttachment(EncodedFrame encoded, TransmissionTrace.@Nullable Entry traceEntry) {
  /** Returns the shared instance, or a new one for a corrupted copy, which has no attachment. */
  static EncodedFrame getEncodedFrame(Frame frame) {
    return frame.attachment() instanceof FrameAttachment attachment
        ? attachment.encoded
        : new EncodedFrame(frame.payload());
  }

  static TransmissionTrace.@Nullable Entry findTraceEntry(Frame frame) {
    return frame.attachment() instanceof FrameAttachment attachment ? attachment.traceEntry : null;
  }
}
