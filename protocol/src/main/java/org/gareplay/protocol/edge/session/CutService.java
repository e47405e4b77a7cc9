package org.gareplay.protocol.edge.session;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/**
 * Passes the phones' cuts to the origin in batches, with equal ones merged. A phone gets the result
 * of a batch that left after its request, so it never sees an outdated one. Phones repeat what is
 * lost. The clip's entry precedes the reply to a saved cut, because the cut may have extended it.
 */
public final class CutService {
  /** The cuts of a ticket: this many at once, then one per {@link #REFILL_INTERVAL_S}. */
  public static final int BURST_COUNT = 5;

  public static final int REFILL_INTERVAL_S = 5;

  /** With 16 streams, 16 different end points for each. Further cuts wait for the next batch. */
  public static final int MAX_BATCH_SIZE = 256;

  /** A tenth of the 500 ms in which a rush is answered, for 20 messages a second to the origin. */
  private static final long BATCH_INTERVAL_US = 50_000;

  /** The origin's own timeout for a command. */
  private static final long BATCH_TIMEOUT_US = 10_000_000;

  private static final CutResult RATE_LIMITED =
      new CutResult(
          CutResult.Status.RATE_LIMITED,
          "a ticket allows " + BURST_COUNT + " cuts, then one every " + REFILL_INTERVAL_S + " s");

  /** A request that has taken a token. */
  private static final class Admission {
    final UplinkMessage.CutRequest request;
    final long admittedAtUs;
    @Nullable CutResult result;

    Admission(UplinkMessage.CutRequest request, long admittedAtUs) {
      this.request = request;
      this.admittedAtUs = admittedAtUs;
    }
  }

  private record Waiter(int connectionId, Admission admission) {}

  private record Answer(long batchId, CutResult result, Collection<Waiter> waiters) {}

  private final EdgeHost host;
  private final ContentCatalogue catalogue;
  private final Downlink downlink;

  /** The waiters of each cut by phone id, so that repetitions take no memory. */
  private final Map<FanCut, Map<Integer, Waiter>> unsentCuts = new LinkedHashMap<>();

  private final NavigableMap<Long, Map<FanCut, Map<Integer, Waiter>>> batchesBySendTimeUs =
      new TreeMap<>();

  /** The answers that have overtaken their clip entries, until their batch's timeout. */
  private final List<Answer> pendingAnswers = new ArrayList<>();

  private final Map<Integer, TokenBucket> allowancesByPhoneId = new HashMap<>();

  /**
   * Each phone's latest. Until the timeout, a repetition takes no token, and gets the same result.
   */
  private final Map<Integer, Admission> admissionsByPhoneId = new HashMap<>();

  private long sentAtUs = Times.NEVER_US;

  public CutService(EdgeHost host, ContentCatalogue catalogue, Downlink downlink) {
    this.host = host;
    this.catalogue = catalogue;
    this.downlink = downlink;
  }

  public void onRequest(long nowUs, Session session, UplinkMessage.CutRequest request) {
    Admission admission = admissionsByPhoneId.get(session.phoneId);
    if (admission == null
        || !admission.request.equals(request)
        || nowUs - admission.admittedAtUs > BATCH_TIMEOUT_US) {
      if (!allowancesByPhoneId
          .computeIfAbsent(session.phoneId, phoneId -> new TokenBucket())
          .tryTake(nowUs, 1, 1.0 / REFILL_INTERVAL_S, BURST_COUNT)) {
        sendReply(session.connectionId, request, RATE_LIMITED);
        return;
      }
      admission = new Admission(request, nowUs);
      admissionsByPhoneId.put(session.phoneId, admission);
    }
    if (admission.result != null) {
      sendReply(session.connectionId, request, admission.result);
      return;
    }
    unsentCuts
        .computeIfAbsent(request.cut(), cut -> new LinkedHashMap<>())
        .put(session.phoneId, new Waiter(session.connectionId, admission));
    sendDueBatch(nowUs);
  }

  public void onTimer(long nowUs) {
    pendingAnswers.removeIf(
        answer -> nowUs - answer.batchId > BATCH_TIMEOUT_US || trySendAnswer(answer));
    sendDueBatch(nowUs);
  }

  private void sendDueBatch(long nowUs) {
    if (unsentCuts.isEmpty() || nowUs - sentAtUs < BATCH_INTERVAL_US) {
      return;
    }
    sentAtUs = nowUs;
    batchesBySendTimeUs.headMap(nowUs - BATCH_TIMEOUT_US).clear();
    Map<FanCut, Map<Integer, Waiter>> batch = new LinkedHashMap<>();
    for (Iterator<Map.Entry<FanCut, Map<Integer, Waiter>>> oldest =
            unsentCuts.entrySet().iterator();
        oldest.hasNext() && batch.size() < MAX_BATCH_SIZE; ) {
      Map.Entry<FanCut, Map<Integer, Waiter>> entry = oldest.next();
      batch.put(entry.getKey(), entry.getValue());
      oldest.remove();
    }
    batchesBySendTimeUs.put(nowUs, batch);
    host.requestCuts(nowUs, new ArrayList<>(batch.keySet()));
  }

  public void onResult(long batchId, FanCut cut, CutResult result) {
    Map<FanCut, Map<Integer, Waiter>> batch = batchesBySendTimeUs.get(batchId);
    Map<Integer, Waiter> waiters = batch == null ? null : batch.remove(cut);
    // A phone repeats an unconfirmed cut, which the next leader may save.
    if (waiters != null && result.status() != CutResult.Status.UNCONFIRMED) {
      Answer answer = new Answer(batchId, result, waiters.values());
      if (!trySendAnswer(answer)) {
        pendingAnswers.add(answer);
      }
    }
  }

  private boolean trySendAnswer(Answer answer) {
    if (catalogue.getClipSequence() < answer.result.sequence()) {
      return false;
    }
    for (Waiter waiter : answer.waiters) {
      waiter.admission.result = answer.result;
      sendReply(waiter.connectionId, waiter.admission.request, answer.result);
    }
    return true;
  }

  private void sendReply(int connectionId, UplinkMessage.CutRequest request, CutResult result) {
    CutResult reply = result;
    SignedRecord entry =
        result.status() == CutResult.Status.SAVED
            ? catalogue.findRecord(RecordKey.forClipName(result.text()))
            : null;
    if (entry != null) {
      downlink.sendMessage(connectionId, new DownlinkMessage.RecordDelivery(entry, 0));
      reply =
          new CutResult(result.status(), result.text(), ((ClipEntry) entry.getBody()).sequence());
    }
    downlink.sendMessage(connectionId, new DownlinkMessage.CutReply(request.requestId(), reply));
  }
}
