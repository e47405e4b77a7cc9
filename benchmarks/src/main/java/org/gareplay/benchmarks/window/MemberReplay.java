package org.gareplay.benchmarks.window;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;

/** Decodes one member's symbols in virtual time, and plays the segments in order. */
final class MemberReplay {
  private static final int PLAYOUT_DELAY_US = 2_000_000;
  private static final int TOWER_ROUND_TRIP_US = 60_000;
  private static final int LOCAL_RECOVERY_US = 150_000;
  private static final int POLLUTION_MEMORY_US = 10_000_000;
  private static final int NEVER_US = Integer.MAX_VALUE;

  /** Per segment, from the end of its capture to its playback; infinite if it was skipped. */
  final double[] waitsMs;

  final long cpuNs;
  int peakBytes;

  private final Trace.Member member;
  private final Code.Receiver receiver;
  private int nextSegment;
  private int latestSegment;
  private int playedUs;
  private int checksumsDueUs = NEVER_US;
  private int mismatchUs = -POLLUTION_MEMORY_US;

  MemberReplay(
      Trace.Member member, Code.Receiver receiver, List<Code.Arrival> arrivals, int segmentCount) {
    this.member = member;
    this.receiver = receiver;
    waitsMs = new double[segmentCount];
    Arrays.fill(waitsMs, Double.POSITIVE_INFINITY);
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (Code.Arrival arrival : arrivals) {
      int timeUs = arrival.reception().timeUs();
      runTimers(timeUs);
      latestSegment = Math.max(latestSegment, arrival.reception().segment());
      receiver.addSymbol(arrival);
      peakBytes = Math.max(peakBytes, receiver.getRetainedBytes());
      playSegments(timeUs);
    }
    runTimers(NEVER_US);
    cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
  }

  private int getDeadlineUs() {
    return (nextSegment + 1) * Trace.SEGMENT_US + PLAYOUT_DELAY_US;
  }

  private void runTimers(int untilUs) {
    while (nextSegment < waitsMs.length && Math.min(checksumsDueUs, getDeadlineUs()) < untilUs) {
      int timeUs = Math.min(checksumsDueUs, getDeadlineUs());
      if (timeUs == checksumsDueUs) {
        checksumsDueUs = NEVER_US;
        receiver.applyChecksums(Math.max(nextSegment, latestSegment));
      } else {
        playedUs = timeUs;
        receiver.finishSegment(nextSegment++);
      }
      playSegments(timeUs);
    }
  }

  private void playSegments(int timeUs) {
    while (nextSegment < waitsMs.length && receiver.tryDecode(nextSegment)) {
      int readyUs = Math.max(timeUs, member.manifestUs().getOrDefault(nextSegment, NEVER_US));
      playedUs = Math.max(playedUs, Math.min(readyUs, getDeadlineUs()));
      if (readyUs <= getDeadlineUs()) {
        waitsMs[nextSegment] = (playedUs - (nextSegment + 1) * Trace.SEGMENT_US) / 1e3;
      }
      receiver.finishSegment(nextSegment++);
    }
    if (checksumsDueUs == NEVER_US && receiver.isRecovering()) {
      boolean repeated = timeUs - mismatchUs < POLLUTION_MEMORY_US;
      checksumsDueUs = timeUs + TOWER_ROUND_TRIP_US + (repeated ? 0 : LOCAL_RECOVERY_US);
      mismatchUs = timeUs;
    }
  }
}
