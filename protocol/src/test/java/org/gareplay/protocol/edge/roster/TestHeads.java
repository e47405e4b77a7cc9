package org.gareplay.protocol.edge.roster;

import java.util.List;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.UplinkMessage;

/** Creates heads for tests of other packages. */
public final class TestHeads {
  private TestHeads() {}

  /** Returns the session of a member of block 0, whose connection identifier is {@code phoneId}. */
  public static Session createSession(int phoneId) {
    TestNetwork network = new TestNetwork();
    TestPhone phone = network.enrolMembers(phoneId + 1).get(phoneId);
    return new Session(phoneId, phone.listUplink(UplinkMessage.Status.class).get(0), false, null);
  }

  /** Passes a heartbeat of {@code head} to the edge's records of it. */
  public static void receiveHeartbeat(long nowUs, Head head, UplinkMessage.Heartbeat heartbeat) {
    head.session.onHeartbeat(nowUs, heartbeat);
    head.candidate.onHeartbeat(nowUs, heartbeat);
    head.onHeartbeat(heartbeat);
  }

  /** Confirms the messages that the edge sent up to {@code edgeTimeUs}. */
  public static void confirmMessages(long nowUs, Session session, long edgeTimeUs) {
    session.onHeartbeat(
        nowUs,
        new UplinkMessage.Heartbeat(0, nowUs, edgeTimeUs, 0, 0, -1, 0, List.of(), List.of(), null));
  }

  /** Returns a head that was appointed at time 0, and whose shortest round trip is 50 ms. */
  public static Head createHead(int phoneId) {
    Session session = createSession(phoneId);
    session.roundTrip.addSample(50_000);
    return new Head(new Candidate(session), 0, false);
  }
}
