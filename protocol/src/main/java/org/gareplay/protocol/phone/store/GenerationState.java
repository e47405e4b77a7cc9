package org.gareplay.protocol.phone.store;

import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * What one phone knows and holds of one authenticated generation. A class that keeps a reference
 * between calls registers it with {@link SegmentCache#addReferenceSource}.
 */
public final class GenerationState {
  /** A head recodes an incomplete generation while it holds this many symbols per recoded one. */
  private static final int HELD_PER_RECODED_COUNT = 3;

  public final GenerationInfo info;
  public final SegmentState segment;
  final long id;
  public final int symbolCount;
  public final int symbolBytes;
  public final RelaySelector relay = new RelaySelector();

  /** The announcement or manifest that authenticates {@link #info}. */
  public SignedRecord record;

  public @Nullable GenerationBuffer buffer;
  public boolean complete;

  /** False for content found in the store after a restart, until its hash has been checked. */
  boolean verified;

  /** Whether it is in the cache's list of generations in progress. */
  public boolean active;

  public long activatedAtUs;

  /** When the first symbol of the current or the decoded buffer arrived. */
  public long firstSymbolAtUs = Times.NEVER_US;

  /** When the newest useful symbol arrived, or else when the generation became active. */
  public long progressAtUs;

  /** Frames of this generation that the phone has heard or sent, useful or not. */
  public int headFrameCount;

  public int memberFrameCount;

  /** The part of {@link #headFrameCount} that belongs to the heads' live quotas. */
  public int proactiveFrameCount;

  /** The frames that this phone has recoded from a part of it. */
  public int recodedCount;

  /** When the newest frame of the heads' quotas arrived. */
  public long proactiveAtUs = Times.NEVER_US;

  /** Whether this phone, as a head, received a live stripe of it. */
  public boolean striped;

  /** When this phone, as a head, last received tower symbols of it to relay. */
  public long suppliedAtUs = Times.NEVER_US;

  /** Whether its reception has been counted towards the delivery estimates. */
  public boolean assessed;

  /** When a frame of it last arrived on the radio. */
  public long heardAtUs = Times.NEVER_US;

  /** The window symbols that stand in for own ones, once the rest of their windows is complete. */
  public int windowSymbolCount;

  /** Windows up to this span that end with it are known to be complete. */
  public int completeSpan;

  /** The symbols beyond full rank that failed joint decodes have shown to be needed. */
  public int surplusCount;

  public final Need need = new Need();

  public GenerationState(GenerationInfo info, SegmentState segment, SignedRecord record) {
    this.info = info;
    this.segment = segment;
    this.record = record;
    id = info.id();
    symbolCount = info.getSymbolCount();
    symbolBytes = info.getSymbolBytes();
  }

  public Urgency getUrgency(long nowUs) {
    if (nowUs > segment.liveUntilUs) {
      return Urgency.REPLAY;
    }
    return info.keyLayer() ? Urgency.LIVE_KEY : Urgency.LIVE_DEPENDENT;
  }

  public void countFrame(boolean fromHead, boolean proactive) {
    proactiveFrameCount += proactive ? 1 : 0;
    if (fromHead) {
      headFrameCount++;
    } else {
      memberFrameCount++;
    }
  }

  /** Returns whether enough is held for {@code frameCount} further recoded frames. */
  public boolean canRecode(int frameCount) {
    int heldCount = buffer == null ? 0 : buffer.getHeldCount();
    return complete || HELD_PER_RECODED_COUNT * (recodedCount + frameCount - 1) < heldCount;
  }

  /** Returns whether so little is missing that feedback, not a replay request, asks for it. */
  public boolean isRepairable() {
    return 2 * getDeficit() <= symbolCount || segment.isMostlyHeld(2 * symbolCount + 1);
  }

  /**
   * Returns the symbols to ask for; 0 also while it only waits for another generation of its
   * window.
   */
  public int getDeficit() {
    return Math.max(0, getOwnDeficit() - Math.max(0, windowSymbolCount - surplusCount));
  }

  /** Returns the symbols that it lacks to decode by itself. */
  public int getOwnDeficit() {
    if (complete) {
      return 0;
    }
    return buffer == null ? symbolCount : buffer.getDeficit();
  }
}
