package org.gareplay.codec;

/** Packs indexed payloads into words on demand. */
interface RowLoader {
  void loadRow(int index, long[] row);
}
