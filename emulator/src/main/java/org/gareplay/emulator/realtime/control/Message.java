package org.gareplay.emulator.realtime.control;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.emulator.harness.PhoneCommand;
import org.gareplay.emulator.harness.PhoneSample;
import org.gareplay.emulator.harness.PhoneSetup;
import org.gareplay.emulator.harness.SyntheticClip;
import org.gareplay.emulator.realtime.radio.RadioSession;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/** A message on the TCP connection between the medium and a host or a node process. */
public sealed interface Message {
  /**
   * From a host, periodically.
   *
   * @param serverAddress the host's name and first port for its servers; port 0 means ephemeral
   */
  record HostHello(ProcessId host, Address serverAddress) implements Message {}

  /** From a host: a process ended without being asked to. */
  record ProcessExited(ProcessId process, int incarnation, String reason) implements Message {}

  /** The state in which a host keeps a process. */
  enum ProcessState {
    RUNNING,
    PAUSED,
    KILLED
  }

  /**
   * To a host, idempotent. A new {@code incarnation} replaces the operating-system process, and a
   * new {@code runId} discards all processes and their data.
   */
  record SetProcess(
      long runId, ProcessId process, int incarnation, ProcessState state, int phoneCount)
      implements Message {}

  /** To a host or a node process: the run has ended. */
  record Finish() implements Message {}

  /** To a host: the medium stopped before the end of the run. */
  record Abort() implements Message {}

  /**
   * From a node process, first on each connection and then periodically.
   *
   * @param nonce identifies the operating-system process; a PID repeats in a restarted container
   */
  record NodeHello(ProcessId process, int incarnation, long nonce, boolean ready)
      implements Message {}

  /**
   * To a node process. A server starts at once; phones await {@link StartPhone}.
   *
   * @param serverClockOffsetUs server time minus the medium's monotonic clock
   */
  record Configure(
      RadioSession session,
      int radioPort,
      RadioProfile radioProfile,
      VenueFile venue,
      ProtocolKind protocol,
      int playoutDelayMs,
      long serverClockOffsetUs,
      boolean wipe,
      @Nullable Integer diskCopyId,
      boolean warmUp)
      implements Message {}

  /** To a node process: close all nodes and await a new {@link Configure}. */
  record Reset() implements Message {}

  /** To a ready node process. {@code epochNs} is time 0 on the medium's monotonic clock. */
  record Start(long epochNs) implements Message {}

  /**
   * From a node process, periodically. It repeats its events until they are acknowledged.
   *
   * @param timeUs all events before this time are included or acknowledged
   * @param samples by phone, those that changed
   * @param counters by node, cumulative; sent rarely
   */
  record Status(
      long timeUs,
      long firstEventIndex,
      List<NodeEvent> events,
      Map<Integer, PhoneSample> samples,
      Map<Integer, Map<String, Long>> counters,
      HostHealth health,
      long cpuMs,
      boolean finished)
      implements Message {}

  /** To a node process: the medium has this many of its events. */
  record Acknowledge(long eventCount) implements Message {}

  /** From an origin replica, periodically. */
  record Leadership(boolean leader) implements Message {}

  /** In either direction: a message on its way into or out of the tower model. */
  @SuppressWarnings("ArrayRecordComponent") // Passed through without copying; never compared.
  record TowerData(int phone, int edgeId, byte[] bytes) implements Message {}

  /** To a phone process. */
  record StartPhone(PhoneSetup setup, boolean wipe) implements Message {}

  /** To a process with several phones. */
  record CrashPhone(int phone) implements Message {}

  /** To a process with several phones. */
  record PausePhone(int phone, boolean paused) implements Message {}

  /** To a phone process. */
  record ControlPhone(int phone, PhoneCommand command) implements Message {}

  /** To a phone process. */
  record SetRadioProfile(RadioProfile profile) implements Message {}

  /** To an edge. */
  record SetCapacity(EdgeConfig.Capacity capacity) implements Message {}

  /** To an edge. */
  record SetUnreachableReplicas(Set<Integer> replicaIds) implements Message {}

  /** To an origin replica. */
  record SetWallClockError(long errorUs) implements Message {}

  /** To an origin replica: save a copy of the data directory, for {@link Configure#diskCopyId}. */
  record CopyDisk(int copyId) implements Message {}

  /** To an origin replica. A disk sync takes at least {@code fsyncUs}. */
  record SetOriginFaults(boolean replicaLinksCut, long fsyncUs) implements Message {}

  /** To the origin's leader. */
  record CutClip(String name, String stream, int first, int last) implements Message {}

  /** To the origin's leader. */
  record RankStreams(List<String> names) implements Message {}

  /** To the origin's leader, which ignores it unless each earlier attempt there has failed. */
  record UploadClip(SyntheticClip clip) implements Message {}
}
