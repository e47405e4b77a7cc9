package org.gareplay.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The protocol thread, whose commands the test holds back, is ahead of the listeners. */
class RunningClientTest implements PhoneListener {
  private final ManualExecutor executor = new ManualExecutor();
  private final ListenerQueue queue = new ListenerQueue(executor);
  private final List<PhoneDriver.Command> commands = new ArrayList<>();
  private final RunningClient client = new RunningClient(commands::add, queue, () -> {});
  private final List<String> events = new ArrayList<>();

  @BeforeEach
  void startMatch() {
    client.addListener(this);
    publishDirectory(1, 5);
    queue.onCatalogueChanged(createClip(false));
    executor.runTasks();
    events.clear();
  }

  @Test
  void cancellationDiscardsSegmentsBeforeTheProtocolThreadSeesIt() {
    queue.onClipSegmentFetched(createClip(false), 1, new byte[1]);
    client.cancelClip("goal");
    client.requestClip("goal");
    queue.onClipSegmentFetched(createClip(false), 2, new byte[1]);
    executor.runTasks();
    runCommands();
    queue.onClipSegmentFetched(createClip(false), 0, new byte[1]);
    executor.runTasks();

    assertThat(events).containsExactly("cancelClip", "requestClip", "goal 0");
  }

  @Test
  void withdrawalReplacesQueuedSegmentsWithOneFailure() {
    queue.onClipSegmentFetched(createClip(false), 0, new byte[1]);
    queue.onCatalogueChanged(createClip(true));
    executor.runTasks();
    queue.onClipFailed("goal", RequestFailure.CLIP_WITHDRAWN);
    executor.runTasks();

    assertThat(events).containsExactly("entry goal", "goal CLIP_WITHDRAWN");
  }

  @Test
  void lateListenerReceivesNoEarlierMatchAndNoEndedRejection() {
    client.removeListener(this);
    queue.onFailure(Failure.TICKET_REVOKED);
    queue.onRejectionEnded();
    publishDirectory(2, 5);
    executor.runTasks();
    client.addListener(this);
    executor.runTasks();

    assertThat(events).containsExactly("match 2");
  }

  @ParameterizedTest
  @CsvSource({"2, 5, MATCH_CHANGED", "1, 6, STREAM_REMOVED"})
  void requestRefersToTheDirectoryThatListenersHaveSeen(
      long matchId, int streamId, String failure) {
    queue.onSegmentPlayed("live", 7, Outcome.FULL, new byte[1], 0);
    publishDirectory(matchId, streamId);
    client.requestSegments("live", 6, 6);
    runCommands();
    executor.runTasks();

    assertThat(events).containsExactly("7 SKIPPED", "match " + matchId, "6 " + failure);
  }

  @Test
  void listenerAddedDuringDeliveryReceivesTheStateFirst() {
    client.removeListener(this);
    queue.onSegmentPlayed("live", 0, Outcome.FULL, new byte[1], 0);
    client.addListener(this);
    executor.runTasks();

    assertThat(events).containsExactly("match 1", "entry goal", "0 FULL");
  }

  @Test
  void numberBeyondTheLimitIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> client.requestSegments("live", SegmentId.MAX_NUMBER, SegmentId.MAX_NUMBER + 1));
  }

  @Test
  void errorFromOneListenerDoesNotEndDelivery() {
    client.addListener(
        (stream, segment, outcome, bytes, verifiedAtUs) -> {
          throw new AssertionError("application defect");
        });
    queue.onSegmentPlayed("live", 0, Outcome.FULL, new byte[1], 0);
    queue.onSegmentPlayed("live", 1, Outcome.FULL, new byte[1], 0);
    executor.runTasks();

    assertThat(events).containsExactly("0 FULL", "1 FULL");
  }

  private void runCommands() {
    PhoneNode node =
        (PhoneNode)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PhoneNode.class},
                (proxy, method, arguments) -> events.add(method.getName()));
    commands.forEach(command -> command.applyTo(node, 0));
  }

  private void publishDirectory(long matchId, int streamId) {
    queue.onDirectoryChanged(
        new Directory(1, matchId, 2000, List.of(new Directory.Entry(streamId, "live", false))));
  }

  private static ClipEntry createClip(boolean withdrawn) {
    return new ClipEntry(1, 1, "goal", "", withdrawn, 6000, new SegmentId(5, 0), 3);
  }

  @Override
  public void onSegmentPlayed(
      String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {
    events.add(segment + " " + outcome);
  }

  @Override
  public void onSegmentFailed(String stream, int segment, RequestFailure failure) {
    events.add(segment + " " + failure);
  }

  @Override
  public void onClipSegmentFetched(ClipEntry clip, int index, byte[] bytes) {
    events.add(clip.name() + " " + index);
  }

  @Override
  public void onClipFailed(String clip, RequestFailure failure) {
    events.add(clip + " " + failure);
  }

  @Override
  public void onDirectoryChanged(Directory directory) {
    events.add("match " + directory.matchId());
  }

  @Override
  public void onCatalogueChanged(ClipEntry clip) {
    events.add("entry " + clip.name());
  }

  @Override
  public void onFailure(Failure failure) {
    events.add(failure.name());
  }
}
