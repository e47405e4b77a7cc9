package org.gareplay.protocol.phone.link;

import java.util.LinkedHashSet;
import java.util.Set;
import org.gareplay.protocol.radio.Frame;

/** Recognises copies of recent frames by their sender and timestamp. */
public final class DuplicateFilter {
  private static final int MAX_FRAME_COUNT = 1024;

  private final Set<Long> frameKeys = new LinkedHashSet<>();

  /** Records {@code frame}, and returns false if it was recorded before. */
  public boolean addFrame(Frame frame) {
    if (frameKeys.size() == MAX_FRAME_COUNT) {
      frameKeys.remove(frameKeys.iterator().next());
    }
    return frameKeys.add(((long) frame.senderId() << Integer.SIZE) + frame.clockUs());
  }
}
