package org.gareplay.emulator.realtime.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeliveryLogTest {
  private final AtomicLong lostCount = new AtomicLong();
  private final DeliveryLog log = new DeliveryLog(lostCount);

  @Test
  void eachReaderGetsOnlyItsOwnReceptionsInOrderAtAnyPace() {
    DeliveryLog.Reader fast = log.openReader(0);
    DeliveryLog.Reader slow = log.openReader(1);
    for (long timeNs = 0; timeNs < 1000; timeNs++) {
      appendFrames(timeNs, timeNs + 1);
      assertThat(readTimes(fast)).containsExactly(timeNs);
    }
    assertThat(readTimes(slow))
        .isEqualTo(LongStream.range(0, 500).mapToObj(index -> 2 * index).toList());
    assertThat(lostCount).hasValue(0);
  }

  @Test
  void overwrittenFramesAreCountedAsLost() {
    DeliveryLog.Reader reader = log.openReader(0);
    appendFrames(0, DeliveryLog.CAPACITY + 300);
    assertThat(readTimes(reader))
        .isEqualTo(LongStream.range(300, DeliveryLog.CAPACITY + 300).boxed().toList());
    assertThat(lostCount).hasValue(300);
  }

  @Test
  void skippedAndEarlierFramesAreNeitherReadNorLost() {
    DeliveryLog.Reader paused = log.openReader(0);
    appendFrames(0, 2 * DeliveryLog.CAPACITY);
    paused.skipFrames();
    DeliveryLog.Reader late = log.openReader(0);
    appendFrames(7, 8);
    assertThat(readTimes(paused)).containsExactly(7L);
    assertThat(readTimes(late)).containsExactly(7L);
    assertThat(lostCount).hasValue(0);
  }

  @Test
  void frameWhoseReceiverThrowsIsNotRepeated() {
    DeliveryLog.Reader reader = log.openReader(0);
    appendFrames(0, 3);
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                reader.readFrames(
                    (frame, rssiDbm, receivedAtNs) -> {
                      throw new IllegalStateException();
                    }));
    assertThat(readTimes(reader)).containsExactly(1L, 2L);
  }

  /** Appends one frame per nanosecond. Phone 0 receives all of them, and phone 1 the even ones. */
  private void appendFrames(long startNs, long endNs) {
    for (long timeNs = startNs; timeNs < endNs; timeNs++) {
      short[] rssiCentiDbm = {-5000, timeNs % 2 == 0 ? -6000 : DeliveryLog.NOT_RECEIVED};
      log.appendFrame(new byte[1], timeNs, rssiCentiDbm);
    }
  }

  private static List<Long> readTimes(DeliveryLog.Reader reader) {
    List<Long> timesNs = new ArrayList<>();
    reader.readFrames((frame, rssiDbm, receivedAtNs) -> timesNs.add(receivedAtNs));
    return timesNs;
  }
}
