package org.gareplay.benchmarks.window;

import java.util.List;
import java.util.SplittableRandom;

/** A coding scheme for the video of one {@link Trace}. Thread-safe. */
interface Code {
  long CHECKSUM_SEED = 7;

  /** An encoded symbol that arrives in place of {@code reception}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Arrival(Trace.Reception reception, byte[] bytes, int headerBytes) {}

  /** One phone's decoder. Segments are decoded or skipped in order. */
  interface Receiver {
    void addSymbol(Arrival arrival);

    /** Returns whether {@code segment} is decoded and has the right hash. */
    boolean tryDecode(int segment);

    void finishSegment(int segment);

    boolean isRecovering();

    /** Applies the edge's checksums of the unfinished segments up to {@code lastSegment}. */
    void applyChecksums(int lastSegment);

    int getRetainedBytes();
  }

  /** Returns the symbols that the airtime of {@code receptions} carries in this code. */
  List<Arrival> encodeReceptions(List<Trace.Reception> receptions, SplittableRandom random);

  Receiver createReceiver();

  /** Returns a copy of {@code symbol} with a random payload. */
  static byte[] polluteSymbol(byte[] symbol, int symbolBytes, SplittableRandom random) {
    byte[] wrong = symbol.clone();
    for (int index = wrong.length - symbolBytes; index < wrong.length; index++) {
      wrong[index] = (byte) random.nextInt();
    }
    return wrong;
  }
}
