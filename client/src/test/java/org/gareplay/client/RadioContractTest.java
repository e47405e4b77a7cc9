package org.gareplay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behaviour that every {@link Radio} has on a channel without loss. */
@Timeout(60)
public abstract class RadioContractTest {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Reception(byte[] frame, float rssiDbm, long receivedAtNs) {}

  private record Station(Radio radio, BlockingQueue<Reception> receptions) {
    void sendFrame(byte[] frame) {
      radio.sendFrame(frame, Rate.MBPS_6, 15);
    }

    byte[] takeFrame() throws InterruptedException {
      return receptions.take().frame;
    }
  }

  private final List<Radio> radios = new ArrayList<>();
  private Station first;
  private Station second;
  private Station third;

  /** Opens radio {@code index} of three that are within range of each other. */
  protected abstract Radio openRadio(int index) throws IOException;

  /** Returns false if the medium under test delivers frames without delay. */
  protected boolean hasAirtime() {
    return true;
  }

  @BeforeEach
  void startStations() throws IOException {
    first = startStation();
    second = startStation();
    third = startStation();
  }

  @AfterEach
  void closeRadios() {
    radios.forEach(Radio::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000, RadioProfile.MAX_FRAME_BYTES})
  void frameReachesEveryOtherRadioUnchanged(int length) throws InterruptedException {
    first.sendFrame(createFrame(length, 1));

    assertThat(second.takeFrame()).isEqualTo(createFrame(length, 1));
    assertThat(third.takeFrame()).isEqualTo(createFrame(length, 1));
  }

  @Test
  void frameArrivesAtEveryRate() throws InterruptedException {
    for (Rate rate : Rate.values()) {
      first.radio.sendFrame(createFrame(100, rate.getMbps()), rate, 15);

      assertThat(second.takeFrame()).isEqualTo(createFrame(100, rate.getMbps()));
    }
  }

  @Test
  void senderDoesNotReceiveItsOwnFrame() throws InterruptedException {
    first.sendFrame(createFrame(10, 1));
    second.takeFrame();
    second.sendFrame(createFrame(10, 2));

    assertThat(first.takeFrame()).isEqualTo(createFrame(10, 2));
  }

  @Test
  void receptionHasTheDeclaredSignalStrengthAndTheTimeAtWhichTheFrameEnded()
      throws InterruptedException {
    RadioProfile profile = first.radio.getProfile();
    long airtimeNs = 1000L * profile.getAirtimeUs(profile.limitRate(Rate.MBPS_6), 1000);
    long sentAtNs = System.nanoTime();
    first.sendFrame(createFrame(1000, 1));
    Reception reception = second.receptions.take();

    if (second.radio.getProfile().rssi()) {
      assertThat(reception.rssiDbm).isBetween(-82f, 0f);
    } else {
      assertThat(reception.rssiDbm).isNaN();
    }
    assertThat(reception.receivedAtNs - sentAtNs)
        .isBetween(hasAirtime() ? airtimeNs : 0, System.nanoTime() - sentAtNs);
  }

  @Test
  void burstArrivesInOrderAndEmptiesTheQueue() throws InterruptedException {
    for (int index = 0; index < 30; index++) {
      first.sendFrame(createFrame(RadioProfile.MAX_FRAME_BYTES, index));
    }
    for (int index = 0; index < 30; index++) {
      assertThat(second.takeFrame()).isEqualTo(createFrame(RadioProfile.MAX_FRAME_BYTES, index));
    }
    assertThat(first.radio.getQueuedFrameCount()).isZero();
  }

  @Test
  void overloadFillsTheQueueUpToItsCapacity() {
    byte[] frame = createFrame(1400, 1);
    int peakCount = 0;
    for (int index = 0; index < 5000; index++) {
      first.sendFrame(frame);
      peakCount = Math.max(peakCount, first.radio.getQueuedFrameCount());
    }
    assertThat(peakCount).isBetween(2, Radio.MAX_QUEUED_FRAME_COUNT);
  }

  @Test
  void oversizedFrameIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> first.sendFrame(new byte[RadioProfile.MAX_FRAME_BYTES + 1]))
        .withMessageContaining("1473");
  }

  @Test
  void closedRadioNeitherSendsNorReceives() throws InterruptedException {
    first.radio.close();
    first.sendFrame(createFrame(10, 1));
    second.sendFrame(createFrame(10, 2));
    second.sendFrame(createFrame(10, 3));

    assertThat(third.takeFrame()).isEqualTo(createFrame(10, 2));
    assertThat(third.takeFrame()).isEqualTo(createFrame(10, 3));
    assertThat(first.receptions).isEmpty();
  }

  private Station startStation() throws IOException {
    Station station = new Station(openRadio(radios.size()), new LinkedBlockingQueue<>());
    radios.add(station.radio);
    station.radio.start(
        (frame, rssiDbm, receivedAtNs) ->
            station.receptions.add(new Reception(frame, rssiDbm, receivedAtNs)));
    return station;
  }

  private static byte[] createFrame(int length, int seed) {
    byte[] frame = new byte[length];
    new Random(seed).nextBytes(frame);
    return frame;
  }
}
