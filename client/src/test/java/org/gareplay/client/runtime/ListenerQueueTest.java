package org.gareplay.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.RenditionListener;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListenerQueueTest {
  private final ManualExecutor executor = new ManualExecutor();
  private final ListenerQueue queue = new ListenerQueue(executor);
  private final List<String> events = new ArrayList<>();
  private final PhoneListener recorder =
      new PhoneListener() {
        @Override
        public void onSegmentPlayed(
            String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {
          events.add(segment + " " + outcome + " " + bytes.length);
        }

        @Override
        public void onSegmentFetched(String stream, int segment, byte[] bytes) {
          events.add("fetched " + segment);
        }

        @Override
        public void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {
          events.add("clip " + clip.name() + " " + index);
        }

        @Override
        public void onSegmentFailed(String stream, int segment, RequestFailure failure) {
          events.add(segment + " " + failure);
        }

        @Override
        public void onClipFailed(String clip, RequestFailure failure) {
          events.add(clip + " " + failure);
        }

        @Override
        public void onDirectoryChanged(Directory directory) {
          events.add("directory " + directory.version());
        }
      };

  @Test
  void entryThatReplacesAnUnconfirmedOneFollowsThatNotice() {
    queue.addListener(
        new RenditionListener() {
          @Override
          public void onSegmentPlayed(PlayedSegment played) {}

          @Override
          public void onCatalogueChanged(ClipEntry clip) {
            events.add("entry " + clip.sequence());
          }

          @Override
          public void onClipConfirmationChanged(String clip, boolean confirmed) {
            events.add("confirmed " + confirmed);
          }
        });
    executor.runTasks();

    for (int sequence : List.of(99, 1)) {
      queue.onClipConfirmationChanged("goal", false);
      queue.onCatalogueChanged(
          new ClipEntry(1, sequence, "goal", "", false, 2000, new SegmentId(1, 0), 1));
    }
    executor.runTasks();

    assertThat(events).containsExactly("confirmed false", "entry 1");
  }

  @Test
  void stalledListenerReceivesOneOrderedOutcomePerSegmentAndOnlyTheNewestBytes() {
    queue.addListener(recorder);
    for (int segment = 0; segment < 5400; segment++) {
      queue.onSegmentPlayed("live", segment, Outcome.FULL, new byte[3], 2_000_000L * segment);
    }
    assertThat(executor.tasks).hasSize(2);
    executor.runTasks();

    int firstFull = 5400 - 8;
    assertThat(events)
        .isEqualTo(
            IntStream.range(0, 5400)
                .mapToObj(segment -> segment + (segment < firstFull ? " SKIPPED 0" : " FULL 3"))
                .toList());
  }

  @Test
  void stalledListenerReceivesNoSegmentWhoseReferenceWasDropped() {
    queue.addListener(recorder);
    for (int number = 0; number < 83; number++) {
      queue.onSegmentPlayed(
          new PlayedSegment(
              "live",
              number,
              Outcome.REDUCED,
              1,
              number % 10 == 0,
              new byte[3],
              200_000L * number));
    }
    executor.runTasks();

    assertThat(events.subList(0, 10)).allMatch(event -> event.endsWith("SKIPPED 0"));
    assertThat(events.subList(10, 83)).allMatch(event -> event.endsWith("REDUCED 3"));
  }

  @Test
  void cancelledClipDeliversNoQueuedSegment() {
    queue.addListener(recorder);
    for (String name : List.of("goal", "save")) {
      ClipEntry clip =
          new ClipEntry(
              7,
              1,
              name,
              name,
              false,
              2000,
              StreamFormat.BASIC,
              5,
              List.of(new ClipEntry.Run(0, 1)));
      queue.onClipSegmentFetched(clip, 0, 1, new byte[ListenerQueue.MAX_REQUESTED_BYTES / 2]);
    }
    queue.discardClip("goal");

    queue.checkRequestCapacity();
    executor.runTasks();
    assertThat(events).containsExactly("clip save 0");
  }

  @Test
  void stalledListenerBlocksNewRequestsButLosesNoRequestedSegment() {
    queue.addListener(recorder);
    byte[] bytes = new byte[ListenerQueue.MAX_REQUESTED_BYTES / 64];
    for (int segment = 0; segment < 70; segment++) {
      queue.onSegmentFetched("live", segment, bytes);
    }
    assertThatIllegalStateException().isThrownBy(queue::checkRequestCapacity);
    executor.runTasks();

    queue.checkRequestCapacity();
    assertThat(events).hasSize(70);
  }

  @Test
  void lateListenerReceivesTheCurrentDirectory() {
    queue.onDirectoryChanged(new Directory(1, 7, 2000, List.of()));
    queue.onDirectoryChanged(new Directory(2, 7, 2000, List.of()));
    executor.runTasks();
    queue.addListener(recorder);
    executor.runTasks();

    assertThat(events).containsExactly("directory 2");
  }

  @Test
  void throwingListenerDoesNotAffectOthers() {
    queue.addListener(
        (stream, segment, outcome, bytes, verifiedAtUs) -> {
          throw new IllegalStateException("application defect");
        });
    queue.addListener(recorder);
    queue.onSegmentPlayed("live", 0, Outcome.FULL, new byte[1], 0);
    queue.onSegmentPlayed("live", 1, Outcome.KEY_ONLY, new byte[1], 0);
    executor.runTasks();

    assertThat(events).containsExactly("0 FULL 1", "1 KEY_ONLY 1");
  }

  @Test
  void requestedSegmentsOfAMatchPrecedeTheNextMatchsDirectory() {
    queue.addListener(recorder);
    executor.runTasks();
    queue.onDirectoryChanged(new Directory(1, 7, 2000, List.of()));
    executor.runTasks();
    queue.onSegmentFetched("live", 10, new byte[1]);
    queue.onDirectoryChanged(new Directory(2, 8, 2000, List.of()));
    executor.runTasks();

    assertThat(events).containsExactly("directory 1", "fetched 10", "directory 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queuedVideoDoesNotFollowTheLossOfAccess(boolean revoked) {
    ClipEntry clip = new ClipEntry(1, 1, "goal", "", false, 4000, new SegmentId(1, 0), 2);
    queue.addListener(recorder);
    queue.onSegmentPlayed("live", 7, Outcome.FULL, new byte[3], 0);
    queue.onSegmentFetched("live", 2, new byte[ListenerQueue.MAX_REQUESTED_BYTES]);
    queue.onClipSegmentFetched(clip, 0, 0, new byte[3]);

    if (revoked) {
      queue.onFailure(PhoneListener.Failure.TICKET_REVOKED);
    } else {
      queue.onKeyExpired();
    }
    queue.onClipSegmentFetched(clip, 1, 0, new byte[3]); // After the key's return.

    queue.checkRequestCapacity();
    executor.runTasks();
    assertThat(events).containsExactly("7 SKIPPED 0", "2 ACCESS_LOST", "goal ACCESS_LOST");
  }
}
