package org.gareplay.server.origin.service;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.state.MatchState;
import org.jspecify.annotations.Nullable;

/** Decides which of a stream's publishers has its session on the leader. */
final class PublisherArbiter {
  /** A stream's publisher may be replaced after the leader has served this long without it. */
  static final long PUBLISHER_TIMEOUT_US = 1_000_000;

  /** An uncontested session lasts longer, because one chunk can take seconds on a slow link. */
  private static final long SESSION_TIMEOUT_US = 60_000_000;

  /** A standby that was silent for this long may have shared an outage with the publisher. */
  private static final long STANDBY_OUTAGE_US = 500_000;

  /** After an outage, TCP's backoff or a reconnection can take this long. */
  private static final long RECONNECTION_TIMEOUT_US = 5_000_000;

  /**
   * A publisher that waits for a stream. Both times are {@link MatchTimeService#getServedUs}.
   *
   * @param returnedAtUs when it came back as a standby after an outage or an election, or -1
   */
  private record Candidate(String stream, long returnedAtUs, long heardAtUs) {}

  private final MatchState state;
  private final MatchTimeService time;
  private final Map<String, PublisherSession> sessionsByStream = new TreeMap<>();
  private final Map<Long, Candidate> candidatesById = new TreeMap<>();

  PublisherArbiter(MatchState state, MatchTimeService time) {
    this.state = state;
    this.time = time;
  }

  @Nullable PublisherSession findSession(String stream) {
    return sessionsByStream.get(stream);
  }

  Collection<PublisherSession> getSessions() {
    return sessionsByStream.values();
  }

  void onLeadershipChanged() {
    sessionsByStream.clear();
    candidatesById.clear();
  }

  boolean hasPublisher(String stream) {
    PublisherSession session = sessionsByStream.get(stream);
    return (session != null && !isSilent(session, PUBLISHER_TIMEOUT_US))
        || candidatesById.values().stream()
            .anyMatch(candidate -> candidate.stream.equals(stream) && !isSilent(candidate));
  }

  private boolean isSilent(Candidate candidate) {
    return time.getServedUs() - candidate.heardAtUs > STANDBY_OUTAGE_US;
  }

  private boolean isSilent(PublisherSession session, long timeoutUs) {
    return !session.configuring
        && session.getSegmentCount() == 0
        && time.getServedUs() - session.heardAtUs > timeoutUs;
  }

  List<String> listStreamsOnBackup() {
    return sessionsByStream.values().stream()
        .filter(session -> session.onBackup && !isSilent(session, PUBLISHER_TIMEOUT_US))
        .map(session -> session.stream)
        .toList();
  }

  void removeSilentPublishers() {
    sessionsByStream.values().removeIf(session -> isSilent(session, SESSION_TIMEOUT_US));
    candidatesById.values().removeIf(this::isSilent);
  }

  /**
   * Returns the stream's session after this claim. It is another publisher's, or null, if it fails.
   */
  @Nullable PublisherSession claimStream(Client client, OriginMessage.Probe probe) {
    String stream = probe.stream();
    long servedUs = time.getServedUs();
    PublisherSession session = sessionsByStream.get(stream);
    if (session == null || session.publisherId != probe.publisherId()) {
      Candidate previous = candidatesById.remove(probe.publisherId());
      long returnedAtUs =
          previous != null
              ? previous.returnedAtUs
              : probe.state() == OriginMessage.PublisherState.STANDBY ? servedUs : -1;
      if (!mayTakeOver(session, probe, returnedAtUs)) {
        candidatesById.put(probe.publisherId(), new Candidate(stream, returnedAtUs, servedUs));
        return session;
      }
      session = new PublisherSession(stream, probe.publisherId(), client);
      sessionsByStream.put(stream, session);
    }
    session.heardAtUs = servedUs;
    session.onBackup = probe.report().onBackup();
    return session;
  }

  /**
   * Without a session, the stream belongs to the publisher of its last saved segment, unless that
   * ended its feed. That publisher counts as heard at the start of the term.
   */
  private boolean mayTakeOver(
      @Nullable PublisherSession session, OriginMessage.Probe probe, long returnedAtUs) {
    if (session != null && !isSilent(session, PUBLISHER_TIMEOUT_US)) {
      return false;
    }
    SavedSegment latest = state.getIndexByName(probe.stream()).getLatest();
    if (session == null
        && (latest == null || latest.last() || latest.publisherId() == probe.publisherId())) {
      return true;
    }
    boolean sharedOutage = returnedAtUs >= (session == null ? 0 : session.heardAtUs);
    return time.getServedUs()
        > (sharedOutage ? returnedAtUs + RECONNECTION_TIMEOUT_US : PUBLISHER_TIMEOUT_US);
  }
}
