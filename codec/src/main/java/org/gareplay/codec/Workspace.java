package org.gareplay.codec;

/**
 * Scratch memory that all encoders and decoders on one thread share. It holds no state between
 * calls, grows to the largest generation seen, and stays in the processor's cache.
 */
final class Workspace {
  private static final ThreadLocal<Workspace> CURRENT = ThreadLocal.withInitial(Workspace::new);

  final CoefficientVector vector = new CoefficientVector();

  /** For the parts of a vector that is being assembled. */
  final CoefficientVector term = new CoefficientVector();

  final Matrix coefficients = new Matrix();
  final Matrix nullBasis = new Matrix();
  final Elimination elimination = new Elimination();
  final WordPacker packer = new WordPacker();
  final RowMultiplier multiplier = new RowMultiplier();
  final RowCombiner combiner = new RowCombiner();
  final RowPool sourcePool = new RowPool();
  final RowPool codedPool = new RowPool();

  private Workspace() {}

  static Workspace getCurrent() {
    return CURRENT.get();
  }
}
