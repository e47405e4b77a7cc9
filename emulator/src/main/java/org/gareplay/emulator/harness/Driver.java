package org.gareplay.emulator.harness;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.server.origin.replica.OriginConfig;
import org.jspecify.annotations.Nullable;

/**
 * Runs the nodes on behalf of the {@link Harness}, in virtual or in real time. Commands take effect
 * now and return nothing; queries may answer from recent state. No method calls the harness.
 */
public interface Driver {
  /** Starts or restarts a phone, with an empty content store if {@code wipe} is set. */
  void startPhone(PhoneSetup setup, boolean wipe);

  void startEdge(EdgeConfig config);

  /** Starts or restarts a replica, with an empty disk if {@code wipe} is set. */
  void startOrigin(OriginConfig config, boolean wipe);

  /** Starts or restarts the publisher of a stream, on the spool of its previous start. */
  void startPublisher(int streamIndex, StreamSettings stream);

  /** Stops a running or paused node silently. Its unsynced writes are lost. */
  void crashNode(NodeId node);

  /**
   * Announces, up to 5 s ahead, that a crashed node will restart. Returns whether it can do so now.
   */
  default boolean prepareRestart(NodeId node) {
    return true;
  }

  /**
   * Freezes or resumes a node other than a camera. It handles its messages and commands when it
   * resumes.
   */
  void setPaused(NodeId node, boolean isPaused);

  /** Passes a command to {@link EmulatedPhone#applyCommand} of a phone that is not crashed. */
  void sendCommand(int phone, PhoneCommand command);

  /** Reconfigures an edge that is not crashed. */
  void setEdgeCapacity(int edgeId, EdgeConfig.Capacity capacity);

  /** Cuts or restores the links between one replica and the others. It outlasts restarts. */
  void setReplicaLinksCut(int replicaId, boolean isCut);

  /** Sets the duration of a replica's disk sync. It outlasts restarts. */
  void setFsyncUs(int replicaId, long fsyncUs);

  /**
   * Sets the replicas that an edge or a camera cannot exchange messages with. It outlasts restarts.
   */
  void setUnreachableReplicas(NodeId node, Set<Integer> replicaIds);

  /** Sets how far a server's wall clock is ahead of the true time. It outlasts restarts. */
  void setWallClockError(NodeId node, long errorUs);

  /** Saves a copy of a replica's disk under {@code copyId}. */
  void copyDisk(int replicaId, int copyId);

  /** Makes a crashed replica restart on an earlier {@link #copyDisk}. */
  void restoreDisk(int replicaId, int copyId);

  /**
   * Passes a chunk to the running publisher of a stream. The origin numbers it by its true time
   * {@code capturedAtUs}, however late this call is.
   */
  void addChunk(int streamIndex, CaptureChunk chunk, boolean endOfFeed, long capturedAtUs);

  /**
   * Returns false if the machine's load can delay a publisher's time requests. A later correction
   * of its clock then looks like a pause of the camera, for which the origin leaves numbers unused.
   */
  default boolean hasExactTime() {
    return true;
  }

  /** Tries once to cut a clip. The harness repeats the call until the clip is published. */
  void cutClip(String name, String stream, int first, int last);

  /** Tries once to move these streams to the top of the directory, in this order. */
  void rankStreams(List<String> names);

  /** Tries once to upload a clip; repeated like {@link #cutClip}. */
  void uploadClip(SyntheticClip clip);

  /** Returns a recent {@link EmulatedPhone#takeSample}, or null if there is none. */
  @Nullable PhoneSample getPhoneSample(int phone);

  /** Returns the replica that leads the origin, if any does. */
  OptionalInt getOriginLeader();

  /** Returns the counters of a phone or an edge, summed over its restarts. */
  Map<String, Long> getCounters(NodeId node);
}
