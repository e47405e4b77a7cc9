package org.gareplay.protocol.edge.admission;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;

/**
 * The saved video that one phone waits for. It leaves in bursts, at the rate that the phone's
 * stripes leave of its downlink, so live video never queues behind more than one burst.
 */
final class SavedTransfer {
  /** A phone repeats a request that gets no answer within about this time. */
  private static final long LIFETIME_US = FrameBody.ReplayRequest.RENEWAL_INTERVAL_US;

  private static final int MAX_GENERATION_COUNT = 2 * FrameBody.ReplayRequest.MAX_PART_COUNT;

  /** Until it is measured, the downlink is assumed to carry one stream. */
  private static final int ASSUMED_KBPS = 4000;

  /** A relay's role depends on its downlink, so it starts at this rate, and doubles each second. */
  private static final double RELAY_START_KBPS = 1500;

  /** The share of a relay's downlink that stripes and saved video use together. */
  private static final double RELAY_SHARE = 0.75;

  /** A burst is long against the jitter of the link, so that the phone can measure its rate. */
  private static final long BURST_US = 250_000;

  /** Stripes wait for a burst, and control messages too. */
  private static final long RELAY_BURST_US = 120_000;

  private static final class Request {
    final SegmentId segment;
    int symbolCount;
    long requestedAtUs;
    long sentAtUs = Times.NEVER_US;

    Request(SegmentId segment) {
      this.segment = segment;
    }
  }

  private final Session session;
  private final Map<Long, Request> requestsByGenerationId = new LinkedHashMap<>();
  private final long createdAtUs;
  private final DownloaderBudget downloaders;
  private long startedAtUs;
  private long sentAtUs = Times.NEVER_US;
  private long busyUntilUs = Times.NEVER_US;
  private long relayedSymbolCount;
  private long sentByteCount;

  SavedTransfer(long nowUs, Session session, DownloaderBudget downloaders) {
    this.downloaders = downloaders;
    createdAtUs = nowUs;
    this.session = session;
  }

  Session getSession() {
    return session;
  }

  /** Returns whether the phone relays for others, and so holds a permit anyway. */
  boolean isSupplied() {
    return downloaders.isDownloading(session.phoneId);
  }

  /** Adds a request. A repeated one does not yet count the symbols that are on their way. */
  void addRequest(long nowUs, UplinkMessage.SymbolRequest message) {
    for (Deficit deficit : message.deficits()) {
      if (requestsByGenerationId.size() < MAX_GENERATION_COUNT) {
        requestsByGenerationId.putIfAbsent(deficit.generationId(), new Request(message.segment()));
      }
      Request request = requestsByGenerationId.get(deficit.generationId());
      if (request != null) {
        request.requestedAtUs = nowUs;
        request.symbolCount =
            nowUs - request.sentAtUs < session.roundTrip.getMinimumUs() + BURST_US
                ? Math.min(request.symbolCount, deficit.symbolCount())
                : deficit.symbolCount();
      }
    }
  }

  /** Drops the requests that were neither renewed nor served, and returns whether none remains. */
  boolean expireRequests(long nowUs) {
    requestsByGenerationId
        .values()
        .removeIf(
            request ->
                nowUs - Math.max(request.requestedAtUs, request.symbolCount > 0 ? sentAtUs : 0)
                    > LIFETIME_US);
    return requestsByGenerationId.isEmpty();
  }

  long getSentByteCount() {
    return sentByteCount;
  }

  int getSymbolCount() {
    return requestsByGenerationId.values().stream().mapToInt(request -> request.symbolCount).sum();
  }

  /** Returns when the downlink has carried the previous burst and the stripes since. */
  long getDueUs(long nowUs) {
    long relayedBytes =
        (session.getRelayedSymbolCount() - relayedSymbolCount) * RadioProfile.MAX_FRAME_BYTES;
    return isIdle(nowUs) ? nowUs : busyUntilUs + (long) (8000 * relayedBytes / getKbps(nowUs));
  }

  long getAgeUs(long nowUs) {
    return nowUs - createdAtUs;
  }

  /** Returns whether the phone has waited for most of a request's lifetime. */
  boolean isOverdue(long nowUs) {
    return getAgeUs(nowUs) > 3 * LIFETIME_US / 4;
  }

  /** Returns how many request lifetimes have passed since its creation or its latest burst. */
  long countWaitPeriods(long nowUs) {
    return (nowUs - Math.max(createdAtUs, sentAtUs)) / LIFETIME_US;
  }

  boolean isIdle(long nowUs) {
    return nowUs - sentAtUs > LIFETIME_US;
  }

  private double getKbps(long nowUs) {
    int reportedKbps = session.getStatus().radio().downlinkKbps();
    int kbps = reportedKbps == 0 ? ASSUMED_KBPS : reportedKbps;
    double rampUs = isIdle(nowUs) ? 0 : nowUs - startedAtUs;
    return isSupplied()
        ? Math.min(RELAY_SHARE * kbps, RELAY_START_KBPS * StrictMath.pow(2, rampUs / 1e6))
        : kbps;
  }

  /** Returns the symbol counts of the next burst. Content that the edge lacks is fetched first. */
  Map<ContentCatalogue.Entry, Integer> planBurst(long nowUs, ContentCatalogue catalogue) {
    long remainingBytes =
        (long)
            Math.min(
                UplinkMessage.SymbolRequest.MAX_LAYER_BYTES,
                Math.max(RELAY_START_KBPS, getKbps(nowUs))
                    * (isSupplied() ? RELAY_BURST_US : BURST_US)
                    / 8000);
    Map<ContentCatalogue.Entry, Integer> counts = new LinkedHashMap<>();
    for (Map.Entry<Long, Request> pending : requestsByGenerationId.entrySet()) {
      Request request = pending.getValue();
      ContentCatalogue.Entry entry =
          request.symbolCount > 0 && remainingBytes > 0
              ? catalogue.loadGeneration(nowUs, request.segment, pending.getKey())
              : null;
      if (entry != null && catalogue.isDistributable(entry.info.segment().streamId())) {
        request.symbolCount = Math.min(request.symbolCount, entry.info.getSymbolCount());
        int count =
            (int) Math.min(request.symbolCount, 1 + remainingBytes / entry.info.getSymbolBytes());
        counts.put(entry, count);
        remainingBytes -= (long) count * entry.info.getSymbolBytes();
      }
    }
    return counts;
  }

  /** Notes that the burst of {@code counts}, which has {@code byteCount} bytes, was sent. */
  void recordBurst(long nowUs, Map<ContentCatalogue.Entry, Integer> counts, int byteCount) {
    counts.forEach(
        (entry, count) -> {
          Request request = Objects.requireNonNull(requestsByGenerationId.get(entry.info.id()));
          request.symbolCount -= count;
          request.sentAtUs = nowUs;
        });
    // The next burst makes up for the time by which the edge's tick has delayed this one.
    long dueUs = Math.max(getDueUs(nowUs), nowUs - RELAY_BURST_US / 4);
    startedAtUs = isIdle(nowUs) ? nowUs : startedAtUs;
    sentAtUs = nowUs;
    sentByteCount += byteCount;
    busyUntilUs = dueUs + (long) (8000.0 * byteCount / getKbps(nowUs));
    relayedSymbolCount = session.getRelayedSymbolCount();
  }
}
