package org.gareplay.protocol.edge;

import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.Test;

class StaleDownlinkRateTest {
  /** A former head keeps the rate that it measured while the tower was overloaded. */
  @Test
  void shouldNotShedLayersForImplausibleRateWithoutQueue() {
    TestNetwork network = new TestNetwork();
    network
        .enrolViewers(12)
        .forEach(phone -> phone.uplinkFilter = StaleDownlinkRateTest::lowerRate);

    network.streamSegments(6);

    network.assertAllSegmentsFull(6);
  }

  private static UplinkMessage lowerRate(UplinkMessage message) {
    return message instanceof UplinkMessage.RelayReport report
        ? new UplinkMessage.RelayReport(
            report.epoch(),
            report.sentFrameCount(),
            report.queuedByteCount(),
            63,
            report.usablePercent(),
            report.overheardMask())
        : message;
  }
}
