package org.gareplay.player;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;
import org.junit.jupiter.api.Test;

class ClipDownloadsTest {
  private final ScriptedClient client = new ScriptedClient();
  private final ClipCatalogue catalogue = new ClipCatalogue();
  private long nowS;
  private final ClipDownloads downloads =
      new ClipDownloads(client, catalogue, () -> TimeUnit.SECONDS.toNanos(nowS));

  @Test
  void cancelsDownloadWhosePlayerHasGone() {
    ClipEntry watched = publishClip(1);
    downloads.openClip(watched);
    Playlist abandoned = downloads.openClip(publishClip(2));
    nowS = 6;
    downloads.openClip(watched);
    nowS = 12;
    downloads.closeUnusedClips();
    assertThat(client.requestedClips).containsExactly("clip-1", "clip-2");
    assertThat(client.cancelledClips).containsExactly("clip-2");
    assertThat(abandoned.getSnapshot().ended()).isTrue();
  }

  @Test
  void keepsClipsInUseAndClosesCompleteOnesBeyondThree() {
    List<ClipEntry> clips = IntStream.rangeClosed(1, 8).mapToObj(this::publishClip).toList();
    clips.forEach(downloads::openClip);

    assertThatThrownBy(() -> downloads.openClip(publishClip(9)))
        .hasMessage("players are using 8 other clips");
    assertThat(client.cancelledClips).isEmpty();

    for (ClipEntry clip : clips) {
      downloads.addSegment(clip, 0, new byte[0]);
      downloads.addSegment(clip, 1, new byte[0]);
    }
    nowS = 2;
    downloads.closeUnusedClips();
    client.requestedClips.clear();
    List.of(7, 6, 5, 4).forEach(index -> downloads.openClip(clips.get(index)));
    assertThat(client.requestedClips).containsExactly("clip-5");
  }

  @Test
  void replacesUnconfirmedEntryByOneWithALowerSequence() {
    catalogue.applyEntry(new ClipEntry(1, 99, "clip-1", "", true, 4000, new SegmentId(1, 0), 2));
    catalogue.setConfirmed("clip-1", false);

    ClipEntry clip = publishClip(1);

    assertThat(catalogue.findClip("clip-1")).isEqualTo(clip);
  }

  @Test
  void looksUpAnUnconfirmedClipWhoseDownloadIsComplete() {
    ClipEntry clip = publishClip(1);
    downloads.openClip(clip);
    downloads.addSegment(clip, 0, new byte[0]);
    downloads.addSegment(clip, 1, new byte[0]);
    catalogue.setConfirmed(clip.name(), false);

    Thread.currentThread().interrupt(); // Ends the wait for the answer.
    assertThatThrownBy(() -> downloads.lookUpClip(clip.name()))
        .isInstanceOf(InterruptedException.class);

    assertThat(client.requestedClips).containsExactly("clip-1", "clip-1");
    assertThat(client.cancelledClips).containsExactly("clip-1");
  }

  private ClipEntry publishClip(int sequence) {
    ClipEntry clip =
        new ClipEntry(1, sequence, "clip-" + sequence, "", false, 4000, new SegmentId(1, 0), 2);
    catalogue.applyEntry(clip);
    return clip;
  }
}
