package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.CutResult.Status;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FanCutTest {
  private static final FanCut CUT = new FanCut("live", 3);
  private static final CutResult SAVED = new CutResult(Status.SAVED, "live-0-3");

  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);
  private final List<CutResult> results = new ArrayList<>();
  private TestPhone member;

  @BeforeEach
  void enrolPhones() {
    network.enrolViewers(30);
    member = network.addMember();
    network.runFor(15 * SECOND_US);
  }

  @Test
  void shouldMergeEqualCutsAndAnswerEachPhone() {
    network.phones.forEach(phone -> requestCut(phone, CUT));
    network.runFor(SECOND_US / 5);
    assertThat(edge.cutBatches.values()).hasSize(2).containsOnly(List.of(CUT));
    answerCuts(edge, SAVED);

    assertThat(results).hasSize(31).containsOnly(SAVED);
  }

  @Test
  void shouldNotGiveALaterRequestTheResultOfAnEarlierBatch() {
    requestCut(member, CUT);
    network.runFor(SECOND_US / 10);
    requestCut(network.phones.get(0), CUT);
    network.runFor(SECOND_US / 10);
    edge.node.onCutResult(edge.cutBatches.pollFirstEntry().getKey(), CUT, SAVED);
    CutResult refusal = new CutResult(Status.WITHDRAWN, "withdrawn");
    answerCuts(edge, refusal);

    assertThat(results).containsExactly(SAVED, refusal);
  }

  @Test
  void shouldRepeatACutThroughAnOutageOfTheOriginWithoutUsingUpItsLimit() {
    requestCut(member, CUT);
    for (int stepCount = 0; stepCount < 85; stepCount++) {
      answerCuts(edge, CutResult.UNCONFIRMED);
    }
    assertThat(results).isEmpty();
    network.runUntil(() -> !edge.cutBatches.isEmpty(), 2 * SECOND_US);
    answerCuts(edge, SAVED);

    assertThat(results).containsExactly(SAVED);
  }

  @Test
  void shouldSaveAMembersCutThroughTheBackupEdge() {
    edge.running = false;
    requestCut(member, CUT);
    TestEdge backup = network.edges.get(1);
    network.runUntil(() -> !backup.cutBatches.isEmpty(), 3 * SECOND_US);
    answerCuts(backup, SAVED);

    assertThat(results).containsExactly(SAVED);
  }

  @Test
  void shouldReportEachCutAsUnconfirmedAtTheTimeoutWithoutATowerLink() {
    member.towerConnected = false;
    requestCut(member, CUT);
    requestCut(member, CUT);
    network.runFor(10 * SECOND_US - 1000);
    assertThat(results).isEmpty();
    network.runFor(2000);

    assertThat(results).isEqualTo(Collections.nCopies(2, CutResult.UNCONFIRMED));
  }

  @Test
  void shouldLimitTheCutsOfATicket() {
    for (int last = 0; last < 7; last++) {
      network.runFor(last == 6 ? 5 * SECOND_US : 0);
      requestCut(member, new FanCut("live", last));
      network.runFor(SECOND_US / 10);
      answerCuts(edge, SAVED);
    }

    assertThat(results).hasSize(7).filteredOn(SAVED::equals).hasSize(6);
    assertThat(results.get(5).status()).isEqualTo(Status.RATE_LIMITED);
  }

  @Test
  void shouldAnswerARepeatedRequestWithoutCuttingAgain() {
    byte[] request = new UplinkMessage.CutRequest(1, new FanCut("live", FanCut.LATEST)).toBytes();
    edge.node.onPhoneMessage(network.getNowUs(), member.id, request);
    answerCuts(edge, SAVED);
    member.clearTraffic();
    edge.node.onPhoneMessage(network.getNowUs(), member.id, request);
    network.runFor(SECOND_US / 10);

    assertThat(edge.cutBatches).isEmpty();
    assertThat(member.listDownlink(DownlinkMessage.CutReply.class))
        .containsExactly(new DownlinkMessage.CutReply(1, SAVED));
  }

  @Test
  void shouldRepeatACutAsSoonAsThePhoneMovesToAnotherEdge() {
    requestCut(member, CUT);
    network.runFor(SECOND_US / 10);
    member.receiveTowerMessage(0, new DownlinkMessage.Redirect(1).toBytes());
    network.runFor(SECOND_US / 10);

    assertThat(network.edges.get(1).cutBatches.values()).containsExactly(List.of(CUT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldNotReportARefusalAsFinalWhileAnEarlierCopyIsUnanswered(boolean changesEdge) {
    requestCut(member, CUT);
    network.runFor(SECOND_US / 10);
    edge.cutBatches.clear();
    TestEdge receiver = network.edges.get(changesEdge ? 1 : 0);
    edge.running = !changesEdge;
    network.runUntil(() -> !receiver.cutBatches.isEmpty(), 3 * SECOND_US);

    answerCuts(receiver, new CutResult(Status.STREAM_STOPPED, "stopped"));

    assertThat(results).containsExactly(new CutResult(Status.UNCONFIRMED, "stopped"));
  }

  @Test
  void shouldPlayTheExtendedRangeAsSoonAsTheCutIsSaved() {
    List<TestSegment> segments = network.streamSegments(2);
    network.origin.publishClip("cut", segments.subList(0, 1));
    network.runFor(SECOND_US);
    member.receiveFilter = frame -> false;
    requestCut(member, CUT);
    network.runFor(SECOND_US / 10);

    answerCuts(edge, new CutResult(Status.SAVED, "cut", 2)); // Overtakes the entry.
    network.origin.publishClip("cut", segments);
    network.runUntil(() -> !results.isEmpty(), SECOND_US / 10);
    member.requestClip("cut");
    network.runFor(SECOND_US / 10);

    assertThat(results).containsExactly(new CutResult(Status.SAVED, "cut", 2));
    assertThat(member.fetchedClipIndexes).containsExactly(0, 1);
  }

  @Test
  void shouldListASavedCutsClipThatPrecedesTheSynchronisedEntries() {
    List<TestSegment> segments = network.streamSegments(1);
    member.running = false;
    network.origin.publishClip("cut", segments);
    for (int index = 0; index < 70; index++) {
      network.origin.publishClip("other", segments);
    }
    network.runFor(SECOND_US);
    member.running = true;
    network.runFor(15 * SECOND_US);
    assertThat(member.catalogueChanges).noneMatch(clip -> clip.name().equals("cut"));

    requestCut(member, CUT);
    network.runFor(SECOND_US / 10);
    answerCuts(edge, new CutResult(Status.SAVED, "cut", 1));
    network.runFor(SECOND_US / 5);

    assertThat(member.catalogueChanges).anyMatch(clip -> clip.name().equals("cut"));
  }

  private void requestCut(TestPhone phone, FanCut cut) {
    phone.getNode().requestCut(phone.getLocalUs(), cut, results::add);
  }

  private void answerCuts(TestEdge receiver, CutResult result) {
    receiver.cutBatches.forEach(
        (batchId, cuts) -> cuts.forEach(cut -> receiver.node.onCutResult(batchId, cut, result)));
    receiver.cutBatches.clear();
    network.runFor(SECOND_US / 10);
  }
}
