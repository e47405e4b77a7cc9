package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.StorageFormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs on mutations of real traffic and files; with {@code JAZZER_FUZZ=1} they seed the fuzzer. */
class OriginFuzzTest {
  static List<byte[]> listMessages() {
    Map<Integer, byte[]> messagesByShape = new TreeMap<>();
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.chunkBytes = 120;
      cluster.messageObserver =
          message -> messagesByShape.put(message.length << 8 | message[1], message);
      cluster.advanceMs(2500);
      cluster.feed.fetchSegment(cluster.acknowledged.get(0).segment());
      cluster.executeCommand(
          (cluster.getLeaderId() + 1) % 3, new Command.CutClip("", "", "live", 0, 0));
    }
    return addMutations(messagesByShape.values());
  }

  static List<byte[]> listFramePayloads() {
    List<byte[]> payloads = new ArrayList<>();
    try (VirtualCluster cluster = new VirtualCluster(1, 1)) {
      cluster.chunkBytes = 120;
      cluster.advanceMs(2500);
      cluster.executeCommand(0, new Command.CutClip("", "", "live", 0, 0));
      for (VirtualCluster.Node node : cluster.nodes) {
        for (String name : node.disk.listFiles()) {
          byte[] file = node.disk.readBytes(name, 0, (int) node.disk.getSize(name));
          for (WireReader frame = Frames.openFrame(file, 0, file.length);
              frame != null;
              frame = Frames.openFrame(file, frame.getPosition(), file.length)) {
            payloads.add(frame.readBytes(frame.getRemaining()));
          }
        }
      }
    }
    return addMutations(payloads);
  }

  private static List<byte[]> addMutations(Collection<byte[]> samples) {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> inputs = new ArrayList<>(samples);
    for (byte[] sample : samples) {
      byte[] corrupted = sample.clone();
      corrupted[random.nextInt(Math.min(sample.length, 40))] ^= (byte) 0x81;
      inputs.add(corrupted);
      inputs.add(Arrays.copyOf(sample, random.nextInt(sample.length)));
    }
    return inputs;
  }

  @MethodSource("listMessages")
  @FuzzTest(maxDuration = "60s")
  void shouldSurviveAnyMessage(byte[] message) {
    if (message == null) {
      return;
    }
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(500);
      for (int id = 0; id < 3; id++) {
        cluster.getOrigin(id).onPublisherMessage(cluster.nowUs, VirtualCluster.PUBLISHER, message);
        cluster.getOrigin(id).onEdgeMessage(cluster.nowUs, VirtualCluster.EDGE, message);
        try {
          cluster.getOrigin(id).onReplicaMessage(cluster.nowUs, (id + 1) % 3, message);
        } catch (StorageFormatException e) {
          // A well-formed request that contradicts the committed log must stop the replica.
          assertThat(isAppendRequest(message)).as("the message is an append request").isTrue();
          assertThat(e).hasMessageContaining("contradicts this replica's");
        }
      }
      cluster.publisher.onMessage(cluster.nowUs, 0, message);
      cluster.feed.onMessage(cluster.nowUs, 0, message);
      assertThat(cluster.published).as("segments published without any fsync").isEmpty();
    }
  }

  /** The message type is RAFT, and two indexes and the term precede Raft's own type. */
  private static boolean isAppendRequest(byte[] message) {
    return message[1] == 2 && message[2 + 3 * Integer.BYTES] == 1;
  }

  /** The stop that {@link #shouldSurviveAnyMessage} accepts never follows from the own history. */
  @Test
  void shouldSurviveRepetitionOfEveryAppendRequestAfterFailover() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      List<byte[]> requests = new ArrayList<>();
      cluster.messageFilter =
          (receiverId, message) ->
              receiverId >= 3
                  || message.length <= 2 + 3 * Integer.BYTES
                  || !isAppendRequest(message)
                  || requests.add(message);
      cluster.advanceMs(4500);
      int formerLeaderId = cluster.getLeaderId();
      cluster.setIsolated(formerLeaderId, true);
      cluster.advanceMs(4000);
      cluster.setIsolated(formerLeaderId, false);
      cluster.advanceMs(2000);
      int leaderId = cluster.getLeaderId();
      assertThat(leaderId).isNotEqualTo(formerLeaderId);

      assertThat(requests).hasSizeGreaterThan(20);
      for (byte[] request : List.copyOf(requests)) {
        cluster.getOrigin((leaderId + 1) % 3).onReplicaMessage(cluster.nowUs, leaderId, request);
        cluster.getOrigin((leaderId + 2) % 3).onReplicaMessage(cluster.nowUs, leaderId, request);
      }
      cluster.advanceMs(2000);

      cluster.assertConverged();
    }
  }

  /** The frame has a valid checksum, so the input reaches the record parsers. */
  @MethodSource("listFramePayloads")
  @FuzzTest(maxDuration = "60s")
  void shouldLoadAnyFileOrNameTheProblem(byte[] payload) {
    if (payload == null) {
      return;
    }
    try (VirtualCluster cluster = new VirtualCluster(1, 1)) {
      cluster.advanceMs(100);
      cluster.nodes.get(0).disk.appendBytes("log", Frames.encodeFrame(payload));
      cluster
          .nodes
          .get(VirtualCluster.PUBLISHER)
          .disk
          .appendBytes("0000000000000000.spool", Frames.encodeFrame(payload));
      for (int id : List.of(VirtualCluster.PUBLISHER, 0)) {
        try {
          cluster.startNode(id);
          cluster.advanceMs(50);
        } catch (StorageFormatException e) {
          assertThat(e).hasMessageMatching("(origin log|spool|data directory)(?s).*");
        }
      }
    }
  }
}
