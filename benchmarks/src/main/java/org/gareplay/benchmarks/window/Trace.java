package org.gareplay.benchmarks.window;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * What the members of one simulation received. Times are microseconds since its start.
 *
 * @param generationLengths per segment number, the length of each generation
 * @param quotaAirBytes transmitted bytes of the heads' quotas, link headers included
 * @param repairAirBytes transmitted bytes of all other data frames
 */
record Trace(
    List<List<Integer>> generationLengths,
    List<Member> members,
    long quotaAirBytes,
    long repairAirBytes)
    implements Serializable {
  static final int SEGMENT_US = 200_000;

  /**
   * One received symbol.
   *
   * @param proactive false if feedback or a tower request caused it
   * @param dependent whether it added no rank to an incomplete generation
   * @param wrong whether a polluter changed it, or a symbol from which it was recoded
   */
  record Reception(
      int timeUs,
      int segment,
      int generation,
      int symbolId,
      int senderId,
      int length,
      boolean proactive,
      boolean dependent,
      boolean wrong)
      implements Serializable {}

  /** Both maps are keyed by segment number. */
  record Member(
      List<Reception> receptions, Map<Integer, Integer> manifestUs, Map<Integer, Integer> playedUs)
      implements Serializable {}

  void writeFile(Path file) throws IOException {
    try (var output =
        new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      output.writeObject(this);
    }
  }

  @SuppressWarnings("BanSerializableRead") // Reads only what TraceRecorder wrote.
  static Trace readFile(Path file) throws IOException, ClassNotFoundException {
    try (var input = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      return (Trace) input.readObject();
    }
  }
}
