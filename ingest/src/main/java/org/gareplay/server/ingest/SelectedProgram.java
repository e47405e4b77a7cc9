package org.gareplay.server.ingest;

import java.util.BitSet;

/** The program of MPEG-TS that an input publishes, which outlasts its connections. Thread-safe. */
final class SelectedProgram {
  static final int NONE = -1;

  private final BitSet ownPids = new BitSet();
  private final BitSet otherPids = new BitSet();
  private int number = NONE;
  private boolean pinned;

  /** Returns the number of the latest program that has supplied video, or {@link #NONE}. */
  synchronized int getNumber() {
    return number;
  }

  /** Returns whether another program has declared video beside it, so that none may replace it. */
  synchronized boolean isPinned() {
    return pinned;
  }

  synchronized void recordVideo(int programNumber, boolean otherVideoDeclared) {
    number = programNumber;
    pinned |= otherVideoDeclared;
  }

  synchronized void recordPids(BitSet own, BitSet others) {
    ownPids.or(own);
    otherPids.or(others);
  }

  /** Returns whether only other programs have ever declared {@code pid}. */
  synchronized boolean excludesPid(int pid) {
    return otherPids.get(pid) && !ownPids.get(pid);
  }
}
