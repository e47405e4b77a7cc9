package org.gareplay.emulator.tower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.OutageSettings;
import org.gareplay.emulator.scenario.Point;
import org.gareplay.emulator.scenario.Range;
import org.gareplay.emulator.scenario.TowerSettings;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;

/**
 * One edge serves ten blocks of 100 seats. Of each block's ten phones, the first five are heads.
 */
class SampleFilterTest {
  private static final int PHONE_COUNT = 100;
  private static final int DURATION_S = 200;
  private static final double MEMBER_WEIGHT = 95 / 5.0;

  private final SampleFilter filter =
      new SampleFilter(
          new TowerSettings(1, 1, 100, 200, Range.of(0), OutageSettings.NONE), createVenue());

  @Test
  void members_getTheirShareOfThePermitsThatHeadsLeave() {
    // Of 200 permits, 125 may be in use when a top-up begins, and the heads hold 50.
    assertThat(measureTopUpsPerSecond(100)).isCloseTo(75 / MEMBER_WEIGHT, withinPercentage(3));
  }

  @Test
  void members_getTheirShareOfTheBytes() {
    assertThat(measureTopUpsPerSecond(200_000) * 200_000 * 8)
        .isCloseTo(30e6 / MEMBER_WEIGHT, withinPercentage(3));
  }

  @Test
  void heads_keepTheirShareOfTheDeliveryReports() {
    sendStripes(0);
    byte[] report =
        new UplinkMessage.DeliveryReport(0, List.of(), List.of(0, 0, 0), false, false).toBytes();
    assertThat(listPhones(false)).allMatch(phone -> filter.admitUplink(0, phone, report));
    assertThat(listPhones(true).filter(phone -> filter.admitUplink(0, phone, report)))
        .hasSizeBetween(1, 5);
    byte[] ping = new UplinkMessage.Ping(0, false).toBytes();
    assertThat(listPhones(true)).allMatch(phone -> filter.admitUplink(0, phone, ping));
  }

  private double measureTopUpsPerSecond(int byteCount) {
    byte[] topUp = createStripe(0, byteCount);
    long admittedCount = 0;
    for (int second = 0; second < DURATION_S; second++) {
      long nowUs = second * 1_000_000L;
      sendStripes(nowUs);
      admittedCount +=
          listPhones(false).filter(phone -> filter.admitVideo(nowUs, 0, phone, topUp)).count();
    }
    return (double) admittedCount / DURATION_S;
  }

  private void sendStripes(long nowUs) {
    byte[] stripe = createStripe(1, 100);
    assertThat(listPhones(true)).allMatch(phone -> filter.admitVideo(nowUs, 0, phone, stripe));
  }

  private static IntStream listPhones(boolean heads) {
    return IntStream.range(0, PHONE_COUNT).filter(phone -> (phone % 10 < 5) == heads);
  }

  private static byte[] createStripe(int quota, int byteCount) {
    List<byte[]> symbols =
        IntStream.range(0, 10).mapToObj(index -> new byte[byteCount / 10]).toList();
    return new DownlinkMessage.Stripe(1, 0, false, quota, symbols).toBytes();
  }

  private static Venue createVenue() {
    return new Venue(
        IntStream.range(0, PHONE_COUNT)
            .mapToObj(phone -> new Venue.Seat(0, 0, 0, phone / 10, 0))
            .toList(),
        IntStream.range(0, 10)
            .mapToObj(cluster -> new Venue.Cluster(10 * cluster, 10, 100, 0, new Point(0, 0)))
            .toList(),
        new VenueMap(List.of(new VenueMap.Block(0, 0, 0)), 1));
  }
}
