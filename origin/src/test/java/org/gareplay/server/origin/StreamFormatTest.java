package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;
import static org.gareplay.server.origin.VirtualCluster.SHORT_FORMAT;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.Upload;
import org.junit.jupiter.api.Test;

/** Renditions and short segments, from the publisher to fetches and clips. */
class StreamFormatTest extends ShortSegmentFixture {
  @Test
  void shouldPublishAllRenditionsTogetherAndServeEach() {
    assertThat(cluster.edge.directory.findStream("live").format()).isEqualTo(SHORT_FORMAT);
    assertThat(cluster.edge.manifests).hasSize(30);
    assertThat(cluster.listSegmentFiles(0)).hasSize(15);
    cluster.edge.manifests.keySet().forEach(cluster.feed::fetchSegment);
    cluster.advanceMs(10);

    for (Manifest manifest : cluster.edge.manifests.values()) {
      Manifest top = cluster.edge.manifests.get(manifest.segment().withRendition(0));
      assertThat(manifest.deadlineMs()).isEqualTo(top.deadlineMs());
      assertThat(manifest.keyFrame()).isEqualTo(manifest.segment().number() % 5 == 0);
      assertThat(cluster.edge.generationTimesUs.keySet()).containsAll(manifest.generations());
      assertThat(cluster.edge.fetchedHashes).containsEntry(manifest.segment(), manifest.sha256());
    }
    assertThat(cluster.edge.fetchedHashes.values()).doesNotHaveDuplicates();
    assertThat(cluster.listTopManifests())
        .extracting(Manifest::sha256)
        .isEqualTo(cluster.capturedHashes);
  }

  @Test
  void shouldDiscardSegmentsWhoseReferenceWasDiscarded() {
    cluster.executeCommand(0, new Command.SetStreamStopped("live", true)).requireOk();
    cluster.advanceMs(400);
    cluster.executeCommand(0, new Command.SetStreamStopped("live", false)).requireOk();
    cluster.advanceMs(1000);
    cluster.assertConverged();

    assertThat(cluster.acknowledged.subList(14, 17))
        .extracting(manifest -> manifest.segment().number())
        .containsExactly(14, 20, 21);
    assertThat(cluster.refusals)
        .hasSize(5)
        .last()
        .asString()
        .contains("its predecessor was not saved");
  }

  @Test
  void shouldSendASpoolOfAnotherFormatAndThenChangeTheFormat() {
    cluster.setIsolated(PUBLISHER, true);
    cluster.advanceMs(2000);
    cluster.crashNode(PUBLISHER);
    cluster.format = StreamFormat.BASIC;
    cluster.startNode(PUBLISHER);
    cluster.advanceMs(3000);
    cluster.setIsolated(PUBLISHER, false);
    cluster.advanceMs(2000);
    cluster.assertConvergedWithoutLoss();
    assertThat(cluster.edge.directory.findStream("live").format()).isEqualTo(StreamFormat.BASIC);
    // A phone that missed the change skips the numbers in between.
    int firstLongNumber = 25 + Timeline.MAX_AGE_MS / SHORT_FORMAT.segmentMs();
    assertThat(cutClip(new Command.CutRecentClip("", "", "live", 60_000)).runs())
        .containsExactly(new ClipEntry.Run(firstLongNumber, 3));
    assertThat(cutClip(new Command.CutClip("", "", "live", 20, 24)).format())
        .isEqualTo(SHORT_FORMAT);
    assertThat(
            cluster
                .executeCommand(0, new Command.CutClip("", "", "live", 20, firstLongNumber))
                .message())
        .contains("all of one format");
  }

  @Test
  void shouldCutTheLongestClipAcrossAPauseFromAKeyFrame() {
    cluster.advanceMs(40_000);
    cluster.capturing = false;
    cluster.advanceMs(10_000);
    cluster.capturing = true;
    cluster.advanceMs(30_400);

    ClipEntry longest = cutClip(new Command.CutRecentClip("", "", "live", 64_000));
    assertThat(longest.runs())
        .containsExactly(new ClipEntry.Run(45, 170), new ClipEntry.Run(265, 150));
    assertThat(longest.durationMs()).isEqualTo(64_000);
    assertThat(longest.getSegment(170).number()).isEqualTo(265);
    assertThat(cutClip(new Command.CutClip("", "", "live", 213, 266)).runs())
        .containsExactly(new ClipEntry.Run(210, 5), new ClipEntry.Run(265, 2));
    assertThat(cluster.executeCommand(0, new Command.CutClip("", "", "live", 220, 230)).status())
        .isEqualTo(CommandResult.Status.NOT_FOUND);
    assertThat(cluster.executeCommand(0, new Command.CutClip("", "", "live", 40, 414)).message())
        .contains("at most 320 segments");
  }

  @Test
  void shouldShareOneRecentClipWithinASecond() {
    for (int step = 0; step < 4; step++) {
      cutClip(new Command.CutRecentClip("", "", "live", 2000));
      cluster.advanceMs(180);
    }
    assertThat(cluster.edge.clipEntries.values())
        .extracting(ClipEntry::name)
        .containsExactly("live-5-14");
  }

  @Test
  void shouldStoreEveryRenditionOfAnUpload() {
    List<CaptureChunk> segments = new ArrayList<>();
    for (int number = 0; number < 320; number++) {
      segments.add(
          new CaptureChunk(
              List.of(
                  Layers.createChunk(new byte[2000 + number], 10, 200, true),
                  Layers.createChunk(new byte[100 + number], 10, 200, true)),
              number % 5 == 0));
    }
    Upload upload =
        new Upload("file", "", Clip.OPERATOR, Clip.State.PUBLISHED, SHORT_FORMAT, segments);
    cluster
        .awaitResult(
            1, callback -> cluster.getOrigin(1).uploadClip(cluster.nowUs, upload, callback))
        .requireOk();
    cluster.advanceMs(10);
    SegmentId last = cluster.edge.clipEntries.get(1).getSegment(319).withRendition(1);
    cluster.feed.fetchSegment(last);
    cluster.advanceMs(10);

    assertThat(cluster.edge.fetchedHashes).containsEntry(last, Sha256.hashBytes(new byte[419]));
  }

  private ClipEntry cutClip(Command command) {
    cluster.executeCommand(0, command).requireOk();
    cluster.advanceMs(10);
    return cluster.edge.clipEntries.get(cluster.edge.clipEntries.size());
  }
}
