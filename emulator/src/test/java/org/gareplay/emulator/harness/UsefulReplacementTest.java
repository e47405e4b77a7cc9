package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.junit.jupiter.api.Test;

/** A head counts only while its frames reach its cluster, and carry video that a phone can use. */
class UsefulReplacementTest extends HarnessFixture {
  private static final String HEAD_TARGET = "'target': {'role': 'head', 'count': 1}";
  private static final String WALK = "'action': 'walk', 'path_m': [[-500, 0]], 'speed_mps': 20";

  @Test
  void headThatWalksOutOfRange_isLostAlthoughItTransmits() throws IOException {
    startRun("{'at_s': 7, " + WALK + ", " + HEAD_TARGET + "}");
    transmitAsHead(5, 0, 1000);

    assertUnreplaced(finishRun());
    assertThat(readEvents(HistoryEvent.HeadLost.class))
        .singleElement()
        .matches(loss -> loss.timeUs() > 8_000_000);
  }

  @Test
  void headThatWasRelievedInRange_isNotLost() throws IOException {
    startRun("{'at_s': 7, " + WALK + ", " + HEAD_TARGET + "}");
    transmitAsHead(5, 0, 1000);
    startAppointedHead(7.1, 1, 1000);
    harness.onHeadReplaced(1, 0);
    finishRun();

    assertThat(readEvents(HistoryEvent.HeadLost.class)).isEmpty();
  }

  @Test
  void headThatWalksWithItsCluster_isNotLost() throws IOException {
    startRun("{'at_s': 7, " + WALK + "}");
    transmitAsHead(5, 0, 1000);
    finishRun();

    assertThat(readEvents(HistoryEvent.HeadLost.class)).isEmpty();
  }

  @Test
  void framesOfExpiredVideo_endNoFailover() throws IOException {
    crashHeadAfterPublication(5);
    transmitAsHead(7.3, 1, 1000);

    assertUnreplaced(finishRun());
  }

  @Test
  void framesOfVideoThatEveryPhoneHasPlayed_endNoFailover() throws IOException {
    crashHeadAfterPublication(6.5);
    for (int phone = 0; phone < 20; phone++) {
      harness.onPhoneOutput(
          new PhoneOutput.Played(6_500_000, phone, "live", 0, Outcome.FULL, 0, null, 0));
    }
    transmitAsHead(7.3, 1, 1000);

    assertUnreplaced(finishRun());
  }

  @Test
  void framesOfVideoThatPhonesStillLack_endAFailover() throws IOException {
    crashHeadAfterPublication(6.5);
    transmitAsHead(7.3, 1, 1000);

    assertThat(finishRun().getNumber("failover_max_ms")).isBetween(299.0, 301.0);
  }

  /** Publishes the generation that the fixture's frames carry. The head crashes at 7 s. */
  private void crashHeadAfterPublication(double publishedAtS) throws IOException {
    startRun("{'at_s': 7, 'action': 'crash', " + HEAD_TARGET + "}");
    transmitAsHead(3, 0, 1000);
    advanceTo(publishedAtS);
    SegmentId segment = new SegmentId(1, 0);
    Sha256 hash = Sha256.hashBytes(new byte[0]);
    publishRecord(
        publishedAtS, new Directory(1, 1, 2000, List.of(new Directory.Entry(1, "live", false))));
    publishRecord(
        publishedAtS,
        new Manifest(
            segment,
            2000,
            0,
            1,
            false,
            hash,
            hash,
            List.of(new GenerationInfo(segment, 0, true, 1000, 1, 0))));
  }

  private static void assertUnreplaced(Report report) {
    assertThat(report.formatViolations()).anyMatch(line -> line.contains("never replaced"));
  }
}
