package org.gareplay.protocol.phone.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.phone.store.GenerationState;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/** The frames that a relay still has to transmit for one generation: its quota, then repair. */
final class SendEntry {
  final GenerationState generation;
  final Deque<byte[]> towerSymbols = new ArrayDeque<>();
  boolean live;
  long queuedAtUs;
  long expiresAtUs;
  int quota;
  int totalQuota;

  /** Repair continues until {@link #getFrameCount} reaches this. */
  int targetFrameCount;

  long repairExpiresAtUs;
  int repairCount;

  /** Until then, frames that other heads are sending make this one's unnecessary or better. */
  long heldUntilUs = Times.NEVER_US;

  long sentSequence;
  @Nullable SymbolEncoder encoder;
  private final boolean asHead;

  SendEntry(GenerationState generation, boolean asHead) {
    this.generation = generation;
    this.asHead = asHead;
  }

  boolean hasWork(long nowUs) {
    return nowUs >= heldUntilUs && (quota > 0 || isRepairing(nowUs));
  }

  boolean isRepairing(long nowUs) {
    return (asHead || generation.complete)
        && getFrameCount() < targetFrameCount
        && nowUs < repairExpiresAtUs
        && repairCount < 4 * generation.symbolCount + 16;
  }

  /**
   * Returns the frames that count as repair. Phones that ask members do not hear the heads' frames.
   */
  int getFrameCount() {
    return generation.memberFrameCount + (asHead ? generation.headFrameCount : 0);
  }

  /** A member has no quota, and supplies whole generations to phones that no head covers. */
  int getNormalRepairCount() {
    return 2 + (asHead ? totalQuota / 2 : 2 * generation.symbolCount);
  }
}
