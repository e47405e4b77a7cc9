package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.ClipEntry.Rank;
import org.gareplay.server.origin.entry.Command;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stream has segments of 200 ms and a key frame every second. */
class ReplayEditingTest {
  private final VirtualCluster cluster = new VirtualCluster(1, 1, VirtualCluster.SHORT_FORMAT);

  @BeforeEach
  void publishSegments() {
    cluster.advanceMs(20_100);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldPlayBetweenThePointsAndStoreFromTheKeyFrame() {
    ClipEntry entry = announceClip(new Command.CutInterval("", "", "live", 3450, 5001));

    assertThat(entry.runs()).containsExactly(new ClipEntry.Run(15, 11));
    assertThat(List.of(entry.inMs(), entry.outMs(), entry.durationMs()))
        .containsExactly(450, 2001, 2200);
    assertThat(announceClip(new Command.CutInterval("", "", "live", 3450, 5001))).isEqualTo(entry);
    assertThat(announceClip(new Command.CutInterval("", "", "live", 3451, 5001)).name())
        .isNotEqualTo(entry.name());
    assertThat(announceClip(new Command.CutClip("", "", "live", 17, 17)).inMs()).isEqualTo(400);
  }

  @Test
  void shouldLeaveCameraPausesOutOfTheTimeline() {
    cluster.capturing = false;
    cluster.advanceMs(4000);
    cluster.capturing = true;
    cluster.advanceMs(2000);

    ClipEntry entry = announceClip(new Command.CutInterval("", "", "live", 19_000, 21_000));
    assertThat(entry.runs()).containsExactly(new ClipEntry.Run(95, 5), new ClipEntry.Run(120, 5));
  }

  @Test
  void shouldRefuseAnIntervalThatAClipCannotHold() {
    cluster.advanceMs(50_000);
    assertThat(announceClip(new Command.CutInterval("", "", "live", 1000, 65_000)).outMs())
        .isEqualTo(64_000);
    assertThat(
            cluster
                .executeCommand(0, new Command.CutInterval("", "", "live", 900, 64_900))
                .message())
        .contains("at most 64 s");
  }

  @Test
  void shouldMergeFansOverlappingCutsUpToHalfAMinute() {
    ClipEntry first = announceClip(new Command.CutForFan("live", -1));
    for (int second = 1; second <= 20; second++) {
      cluster.advanceMs(1000);
      ClipEntry merged = announceClip(new Command.CutForFan("live", -1));
      assertThat(merged.name()).isEqualTo(first.name());
      assertThat(merged.firstSegment()).isEqualTo(first.firstSegment());
      assertThat(merged.outMs()).isEqualTo(10_000 + 1000 * second);
    }
    cluster.advanceMs(1000);
    assertThat(announceClip(new Command.CutForFan("live", -1)).name()).isNotEqualTo(first.name());
  }

  @Test
  void shouldCoverTheVideoThatAFanSaw() {
    ClipEntry entry = announceClip(new Command.CutForFan("live", 72));
    // The 10 s are the segments 23 to 72, and a key frame starts each second.
    assertThat(entry.runs()).containsExactly(new ClipEntry.Run(20, 55));

    cluster.advanceMs(60_000);
    assertThat(cluster.executeCommand(0, new Command.CutForFan("live", 72)).message())
        .contains("latest 60 s");
  }

  @Test
  void shouldRankFansCutsBelowOfficialOnesAndNeverExtendThose() {
    ClipEntry official = announceClip(new Command.CutRecentClip("goal", "", "live", 15_000));
    assertThat(announceClip(new Command.CutForFan("live", -1))).isEqualTo(official);

    cluster.advanceMs(2000);
    ClipEntry fan = announceClip(new Command.CutForFan("live", -1));
    assertThat(List.of(official, fan))
        .extracting(ClipEntry::rank)
        .containsExactly(Rank.OFFICIAL, Rank.FAN);
    ClipEntry pinned = announceClip(new Command.SetClipPinned(fan.name(), true));
    assertThat(List.of(pinned, official, fan)).isSortedAccordingTo(ClipEntry.DISPLAY_ORDER);
    assertThat(announceClip(new Command.SetClipTitle("goal", "1-0")).ordinal())
        .isEqualTo(official.ordinal());
  }

  @Test
  void shouldNotLetFansCutAWithdrawnMomentAgain() {
    announceClip(
        new Command.ModerateClip(announceClip(new Command.CutForFan("live", -1)).name(), false));
    cluster.advanceMs(9000);
    assertThat(cluster.executeCommand(0, new Command.CutForFan("live", -1)).message())
        .contains("withdrawn");
    cluster.advanceMs(1000);
    assertThat(announceClip(new Command.CutForFan("live", -1)).withdrawn()).isFalse();
  }

  @Test
  void shouldProtectAWithdrawnOfficialReplayUnlessAPublishedOneShowsIt() {
    announceClip(new Command.CutInterval("foul", "", "live", 12_000, 16_000));
    announceClip(new Command.ModerateClip("foul", false));
    Command cut = new Command.CutForFan("live", -1);
    assertThat(cluster.executeCommand(0, cut).message()).contains("withdrawn");

    announceClip(new Command.CutInterval("start", "", "live", 11_000, 14_000));
    assertThat(cluster.executeCommand(0, cut).message()).contains("withdrawn");
    announceClip(new Command.CutInterval("end", "", "live", 14_000, 16_000));
    assertThat(announceClip(cut).rank()).isEqualTo(Rank.FAN);
  }

  @Test
  void shouldExplainWhyARepeatedCutOfAWithdrawnRangeIsRefused() {
    Command cut = new Command.CutInterval("", "", "live", 12_000, 16_000);
    String name = announceClip(cut).name();
    announceClip(new Command.ModerateClip(name, false));

    assertThat(cluster.executeCommand(0, cut).message())
        .contains("exactly this range was withdrawn", "in or out point")
        .doesNotContain(name);
    assertThat(announceClip(new Command.CutInterval("", "", "live", 12_000, 15_960)).withdrawn())
        .isFalse();
    assertThat(
            announceClip(new Command.CutInterval("goal", "", "live", 12_000, 16_000)).withdrawn())
        .isFalse();
  }

  @Test
  void shouldLetAFanCutAWithdrawnRangeThatPublishedReplaysShow() {
    String name = announceClip(new Command.CutRecentClip("", "", "live", 10_000)).name();
    announceClip(new Command.ModerateClip(name, false));
    announceClip(new Command.CutInterval("start", "", "live", 5000, 14_000));
    announceClip(new Command.CutRecentClip("end", "", "live", 7000));

    ClipEntry entry = announceClip(new Command.CutForFan("live", -1));
    assertThat(entry.rank()).isEqualTo(Rank.FAN);
    assertThat(entry.name()).isNotEqualTo(name);
  }

  @Test
  void shouldRefuseAFansCutWhoseKeyFrameLiesInAWithdrawnMoment() {
    try (VirtualCluster longGroups =
        new VirtualCluster(1, 1, new StreamFormat(200, 2000, List.of(4000)))) {
      longGroups.advanceMs(22_100);
      String name = longGroups.executeCommand(0, new Command.CutForFan("live", 54)).requireOk();
      longGroups.executeCommand(0, new Command.ModerateClip(name, false)).requireOk();

      assertThat(longGroups.executeCommand(0, new Command.CutForFan("live", 104)).message())
          .contains("withdrawn");
      longGroups.executeCommand(0, new Command.CutForFan("live", 109)).requireOk();
    }
  }

  @Test
  void shouldRefuseAFansCutOfAStoppedStream() {
    cluster.executeCommand(0, new Command.SetStreamStopped("live", true)).requireOk();

    assertThat(cluster.executeCommand(0, new Command.CutForFan("live", -1)).message())
        .contains("stopped stream");
  }

  @Test
  void shouldRefuseARangeWhoseKeyFrameIsTooEarly() {
    cluster.advanceMs(50_000);

    assertThat(announceClip(new Command.CutClip("", "", "live", 6, 324)).durationMs())
        .isEqualTo(64_000);
    assertThat(cluster.executeCommand(0, new Command.CutClip("", "", "live", 3, 321)).message())
        .contains("at most 320 segments");
  }

  @Test
  void shouldEndAFansCutBeforeAChangeOfFormat() {
    cluster.advanceMs(400);
    cluster.crashNode(VirtualCluster.PUBLISHER);
    cluster.format = new StreamFormat(200, 1000, List.of(3000));
    cluster.startNode(VirtualCluster.PUBLISHER);
    cluster.advanceMs(5000);

    assertThat(announceClip(new Command.CutForFan("live", 101)).runs())
        .containsExactly(new ClipEntry.Run(50, 52));
  }

  @Test
  void shouldLimitPinsAndFreeThatOfAWithdrawnReplay() {
    IntStream.rangeClosed(0, 8)
        .forEach(index -> announceClip(new Command.CutClip("clip-" + index, "", "live", 0, 0)));
    IntStream.range(0, 8)
        .forEach(index -> announceClip(new Command.SetClipPinned("clip-" + index, true)));
    Command ninth = new Command.SetClipPinned("clip-8", true);
    assertThat(cluster.executeCommand(0, ninth).message()).contains("unpin one first");

    announceClip(new Command.ModerateClip("clip-0", false));
    assertThat(announceClip(ninth).rank()).isEqualTo(Rank.PINNED);
  }

  @Test
  void shouldKeepOfficialReplaysAmongTheEntriesThatALatePhoneGets() {
    List<String> names = IntStream.range(0, 16).mapToObj(index -> "goal-" + index).toList();
    announceClip(new Command.CutClip("pinned", "", "live", 0, 0));
    announceClip(new Command.SetClipPinned("pinned", true));
    names.forEach(name -> announceClip(new Command.CutClip(name, "", "live", 0, 0)));
    for (int second = 0; second < 120; second++) {
      cluster.advanceMs(1000);
      int count = cluster.edge.clipEntries.size();
      assertThat(
              cluster.edge.clipEntries.values().stream()
                  .skip(Math.max(0, count - ClipEntry.SYNCHRONISED_COUNT))
                  .map(ClipEntry::name))
          .containsAll(names)
          .contains("pinned");
      announceClip(new Command.CutForFan("live", -1));
    }
    assertThat(cluster.edge.clipEntries).hasSizeLessThan(190);
  }

  /** Executes {@code command}, and returns the edge's current entry of its clip. */
  private ClipEntry announceClip(Command command) {
    String name = cluster.executeCommand(0, command).requireOk();
    cluster.advanceMs(2);
    return cluster.edge.findClip(name);
  }
}
