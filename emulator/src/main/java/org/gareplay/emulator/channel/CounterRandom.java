package org.gareplay.emulator.channel;

/** Stateless random numbers: each is a hash of a key and a counter, so call order is irrelevant. */
final class CounterRandom {
  /** The independent random streams of the channel. */
  enum Stream {
    LINK,
    FADING,
    BACKOFF,
    TRANSMISSION,
    BASE_LOSS,
    SEND_JITTER;

    long createKey(long seed, long counter) {
      return hash(hash(seed, name().hashCode()), counter);
    }
  }

  private CounterRandom() {}

  /** Returns output number {@code counter} of the SplitMix64 sequence seeded with {@code key}. */
  static long hash(long key, long counter) {
    long bits = key + (counter + 1) * 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Returns a uniform value in [0, 1). */
  static double drawUniform(long key, long counter) {
    return (hash(key, counter) >>> 11) * 0x1p-53;
  }
}
