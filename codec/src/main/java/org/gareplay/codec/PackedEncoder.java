package org.gareplay.codec;

import java.util.List;

/**
 * Produces sums of dense symbols of several generations. It keeps a copy of its generation as
 * words, which doubles the memory, and pays off from the second symbol on. Thread-safe. See
 * journal/enrolment-admission.md.
 */
public final class PackedEncoder {
  private final long[][] rows;

  /** Copies the content of {@code encoder}. */
  public PackedEncoder(Encoder encoder) {
    Workspace workspace = Workspace.getCurrent();
    int wordCount = encoder.format.symbolBytes() / 8;
    rows = new long[encoder.format.symbolCount()][wordCount];
    for (int index = 0; index < rows.length; index++) {
      encoder.loadSource(workspace, index, rows[index], wordCount);
    }
  }

  /**
   * Fills {@code output} from {@code offset} to its end with the sum of the payloads that {@code
   * encoders} have for the non-negative {@code symbolIds}. Shorter ones are padded with zeros.
   */
  public static void writeSum(
      List<PackedEncoder> encoders, int[] symbolIds, byte[] output, int offset) {
    Workspace workspace = Workspace.getCurrent();
    int payloadBytes = output.length - offset;
    workspace.combiner.resetSum(Gf256.countWords(payloadBytes));
    for (int term = 0; term < symbolIds.length; term++) {
      long[][] rows = encoders.get(term).rows;
      workspace.vector.loadImplicit(symbolIds[term], rows.length);
      for (int index = 0; index < rows.length; index++) {
        workspace.combiner.addRow(rows[index], workspace.vector.elements[index]);
      }
    }
    workspace.packer.unpackWords(workspace.combiner.computeSum(), output, offset, payloadBytes);
  }
}
