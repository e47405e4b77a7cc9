package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.List;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.state.DropDetector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin reports live video that a running publisher did not deliver, whatever the cause. */
class DroppedVideoTest extends ShortSegmentFixture {
  private static final int SEGMENT_MS = 200;

  @ParameterizedTest
  @CsvSource({"1000, 20", "300, 50", "210, 200"})
  void shouldReportAnEncoderThatIsSlowerThanRealTime(int intervalMs, int segmentCount) {
    cluster.capturing = false;
    addSegments(segmentCount, intervalMs);

    long missingMs = (long) segmentCount * (intervalMs - SEGMENT_MS);
    assertThat(getRecentMs()).isBetween(missingMs / 3, missingMs);
  }

  @Test
  void shouldReportAFullSpoolOnEveryReplicaUntilTheWindowHasPassed() {
    SimulatedDisk disk = cluster.nodes.get(PUBLISHER).disk;
    disk.setFreeBytes(0);
    cluster.advanceMs(2000);
    disk.setFreeBytes(1 << 30);
    cluster.advanceMs(4000);
    assertThat(getRecentMs()).isBetween(1900L, 2000L);

    cluster.advanceMs(DropDetector.WINDOW_MS);
    assertThat(getRecentMs()).isZero();
    for (int id = 0; id < 3; id++) {
      assertThat(cluster.getOrigin(id).getStatus().ingest().sumDroppedMs()).isBetween(1900L, 2000L);
    }
  }

  @Test
  void shouldReportVideoThatABufferedSourceSkipsWithoutAPause() {
    cluster.advanceMs(2000);
    cluster.publisher.setSkippedMs(2000);
    cluster.advanceMs(2000);
    assertThat(getRecentMs()).isEqualTo(2000);

    cluster.advanceMs(DropDetector.WINDOW_MS);
    cluster.publisher.setSkippedMs(3000);
    cluster.advanceMs(2000);

    assertThat(getRecentMs()).isEqualTo(1000);
    assertThat(cluster.getOrigin(cluster.getLeaderId()).getStatus().ingest().sumDroppedMs())
        .isEqualTo(3000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"outage", "stop", "restart", "catch-up", "bursts", "slow clock"})
  void shouldReportNoDropWhileNoVideoIsLost(String event) {
    switch (event) {
      case "outage" -> {
        cluster.setIsolated(PUBLISHER, true);
        cluster.advanceMs(5000);
        cluster.setIsolated(PUBLISHER, false);
      }
      case "stop" -> {
        cluster.executeCommand(0, new Command.SetStreamStopped("live", true)).requireOk();
        cluster.advanceMs(5000);
        cluster.executeCommand(0, new Command.SetStreamStopped("live", false)).requireOk();
      }
      case "restart" -> {
        cluster.crashNode(PUBLISHER);
        cluster.advanceMs(5000);
        cluster.startNode(PUBLISHER);
      }
      case "catch-up" -> {
        cluster.capturing = false;
        addSegments(1, 2200);
        addSegments(40, 150);
      }
      case "bursts" -> {
        cluster.capturing = false;
        for (int burstCount = 0; burstCount < 5; burstCount++) {
          addSegments(1, 2000 - 9);
          addSegments(9, 1);
        }
      }
      default -> {
        cluster.capturing = false;
        addSegments(1000, SEGMENT_MS + 1);
      }
    }
    cluster.advanceMs(5000);

    assertThat(cluster.acknowledged).hasSizeGreaterThan(30);
    assertThat(getRecentMs()).isZero();
  }

  private void addSegments(int count, int intervalMs) {
    VirtualCluster.Node node = cluster.nodes.get(PUBLISHER);
    for (int index = 0; index < count; index++) {
      cluster.advanceMs(intervalMs);
      var layers = Layers.createChunk(new byte[100], 100, SEGMENT_MS, true);
      CaptureChunk chunk = new CaptureChunk(List.of(layers, layers), true);
      cluster.publisher.addChunk(node.getLocalUs(), chunk, false, node.getLocalUs());
    }
  }

  private long getRecentMs() {
    return cluster.getOrigin(cluster.getLeaderId()).getStatus().ingest().sumRecentlyDroppedMs();
  }
}
