package org.gareplay.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WindowCodeTest {
  private static final int SYMBOL_BYTES = 400;
  private static final int SEGMENT_SYMBOLS = 20;
  private static final int SEGMENT_BYTES = SEGMENT_SYMBOLS * SYMBOL_BYTES - 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private final WindowEncoder encoder = new WindowEncoder(SYMBOL_BYTES);
  private final WindowDecoder decoder = new WindowDecoder(SYMBOL_BYTES);
  private final WindowReceiver receiver = new WindowReceiver(SYMBOL_BYTES);

  @Test
  void surplusOfTheNextSegmentRepairsADeficit() {
    byte[] first = appendSegment();
    byte[] second = appendSegment();
    for (int index = 5; index < 40; index++) {
      assertTrue(decoder.addSymbol(encoder.encodeSource(index)));
    }
    for (int seed = 0; seed < 5; seed++) {
      assertNull(decoder.readContent(0, SEGMENT_BYTES));
      assertTrue(decoder.addSymbol(encoder.encodeRepair(0, 40, seed)));
    }
    assertArrayEquals(first, decoder.readContent(0, SEGMENT_BYTES));
    assertArrayEquals(second, decoder.readContent(20, SEGMENT_BYTES));
    assertFalse(decoder.addSymbol(encoder.encodeRepair(0, 40, 5)));
  }

  @Test
  void decodingResumesAfterALostSegment() {
    appendSegment();
    byte[] second = appendSegment();
    byte[] third = appendSegment();
    for (int seed = 0; seed < 10; seed++) {
      decoder.addSymbol(encoder.encodeRepair(0, 40, seed));
    }
    for (int seed = 10; seed < 51; seed++) {
      decoder.addSymbol(encoder.encodeRepair(20, 60, seed));
    }
    assertNull(decoder.readContent(0, SEGMENT_BYTES));
    assertArrayEquals(second, decoder.readContent(20, SEGMENT_BYTES));
    assertArrayEquals(third, decoder.readContent(40, SEGMENT_BYTES));
  }

  @Test
  void twoPartialRecodersDeliverAStreamLongerThanTheCapacity() {
    WindowDecoder[] relays = {new WindowDecoder(SYMBOL_BYTES), new WindowDecoder(SYMBOL_BYTES)};
    for (int first = 0; first < 2 * WindowDecoder.CAPACITY; first += SEGMENT_SYMBOLS) {
      byte[] content = appendSegment();
      int start = Math.max(0, first - 2 * SEGMENT_SYMBOLS);
      int end = first + SEGMENT_SYMBOLS;
      encoder.releaseBefore(start);
      decoder.releaseBefore(start);
      for (WindowDecoder relay : relays) {
        relay.releaseBefore(start);
        for (int count = 0; count < 12; count++) {
          relay.addSymbol(encoder.encodeRepair(start, end, random.nextInt()));
        }
        assertNull(relay.readContent(first, SEGMENT_BYTES));
        for (int count = 0; count < 12; count++) {
          WindowSymbol recoded = relay.recodeSymbol(start, end, random);
          assertEquals(SEGMENT_SYMBOLS, recoded.explicitCoefficients().length);
          decoder.addSymbol(recoded);
        }
      }
      assertArrayEquals(content, decoder.readContent(first, SEGMENT_BYTES));
      for (WindowDecoder relay : relays) {
        for (int index = first; index < end; index++) {
          relay.addSymbol(encoder.encodeSource(index));
        }
      }
    }
  }

  @Test
  void parityChecksLocateWrongSymbols() {
    WindowReceiver.Segment segment = receivePollutedSegment(appendSegment(), appendSegment());
    byte[] content = null;
    for (int count = 0; count < 6 && content == null; count++) {
      receiver.addSymbol(encoder.encodeRepair(0, 40, random.nextInt()).toBytes());
      content = receiver.tryDecode(segment);
    }
    assertTrue(content != null && segment.verifier().test(content));
  }

  @Test
  void checksumsRemoveHeldAndLaterWrongSymbols() {
    byte[] first = appendSegment();
    byte[] second = appendSegment();
    WindowReceiver.Segment segment = receivePollutedSegment(first, second);
    byte[] padded = Arrays.copyOf(first, 40 * SYMBOL_BYTES);
    System.arraycopy(second, 0, padded, 20 * SYMBOL_BYTES, second.length);
    receiver.applyChecksums(
        7, 0, new Projection(new SymbolFormat(40, SYMBOL_BYTES), 7).computeChecksums(padded));
    assertFalse(receiver.addSymbol(polluteSymbol(encoder.encodeRepair(0, 40, -1))));
    for (int count = 0; count < 3; count++) {
      assertNull(receiver.tryDecode(segment));
      assertTrue(receiver.addSymbol(encoder.encodeRepair(0, 40, random.nextInt()).toBytes()));
    }
    assertArrayEquals(second, receiver.tryDecode(segment));
  }

  @Test
  void malformedAndOutOfRangeSymbolsAreRejected() {
    appendSegment();
    byte[] valid = encoder.encodeRepair(0, 20, 1).toBytes();
    assertFalse(receiver.addSymbol(new byte[3]));
    assertFalse(receiver.addSymbol(Arrays.copyOf(valid, valid.length - 1)));
    for (int firstIndex : new int[] {-1, WindowDecoder.CAPACITY, Integer.MAX_VALUE}) {
      assertFalse(
          receiver.addSymbol(
              new WindowSymbol(firstIndex, 20, 1, new byte[0], new byte[SYMBOL_BYTES]).toBytes()));
    }
    assertTrue(receiver.addSymbol(valid));
    receiver.advanceWindow(1);
    assertFalse(receiver.addSymbol(valid));
  }

  /** Delivers {@code first} correctly, and {@code second} at full rank with 3 wrong symbols. */
  private WindowReceiver.Segment receivePollutedSegment(byte[] first, byte[] second) {
    for (int index = 0; index < 20; index++) {
      receiver.addSymbol(encoder.encodeSource(index).toBytes());
    }
    assertArrayEquals(first, receiver.tryDecode(describeSegment(0, first)));
    for (int seed = 0; seed < 20; seed++) {
      WindowSymbol symbol = encoder.encodeRepair(0, 40, seed);
      receiver.addSymbol(seed < 3 ? polluteSymbol(symbol) : symbol.toBytes());
    }
    WindowReceiver.Segment segment = describeSegment(20, second);
    assertNull(receiver.tryDecode(segment));
    assertTrue(receiver.isRecovering());
    return segment;
  }

  private static WindowReceiver.Segment describeSegment(int firstIndex, byte[] content) {
    return new WindowReceiver.Segment(
        firstIndex, content.length, candidate -> Arrays.equals(candidate, content));
  }

  private byte[] polluteSymbol(WindowSymbol symbol) {
    random.nextBytes(symbol.payload());
    return symbol.toBytes();
  }

  private byte[] appendSegment() {
    byte[] content = new byte[SEGMENT_BYTES];
    random.nextBytes(content);
    encoder.appendContent(content);
    return content;
  }
}
