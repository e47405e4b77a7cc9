package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.FrameBody.ReplayRequest.Part;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/**
 * Merges a cluster's requests for saved segments and releases their generations by earliest
 * deadline. Neighbouring clusters hear the same requests, so they derive the same order.
 */
final class ReplayQueue {
  /** The longest clip in the shortest segments. */
  private static final int MAX_REQUEST_COUNT =
      ClipEntry.MAX_DURATION_MS / StreamFormat.MIN_SEGMENT_MS;

  /** A request within this time of a generation's release does not count its frames yet. */
  private static final long HOLDOFF_US = 2_000_000;

  /** The other heads report their caches within this time of the first. */
  private static final long MERGE_DELAY_US = 25_000;

  /** A request is dropped if the origin does not supply its segment within this time. */
  private static final long LOAD_TIMEOUT_US = 1_000_000;

  /** Phones renew what they still need, so a cancelled clip stops within this time. */
  private static final long REQUEST_LIFETIME_US =
      3 * FrameBody.ReplayRequest.RENEWAL_INTERVAL_US / 2;

  /** A new clip yields to those that are playing until they are this far ahead. */
  private static final long START_DELAY_US = 4_000_000;

  /** A request for this few generations fills a gap, and does not yield. */
  private static final int MAX_GAP_GENERATION_COUNT = 2;

  /** Recovery yields one start delay per earlier round of its segment, up to this many. */
  private static final int MAX_YIELDED_ROUND_COUNT = 3;

  /** It yields only this long after a round, because a long clip can keep the queue full. */
  private static final long MAX_YIELD_US = 2 * START_DELAY_US;

  /**
   * In an overloaded queue, recovery is overdue by this many times less than an upload, whose time
   * limit grows with each segment.
   */
  private static final int RECOVERY_DELAY_WEIGHT = 3;

  /**
   * A generation that is due, the symbols that its requesters lack, whether a head said that it
   * holds it, and which said not.
   */
  record Item(
      ContentCatalogue.Entry entry, int symbolCount, boolean cached, Set<Integer> lackingIds) {}

  private static final class Request {
    final long deadlineUs;
    final History history;
    Part part;
    final Map<Integer, Long> cachedMaskByPhoneId = new HashMap<>();
    long readyAtUs = Long.MAX_VALUE;
    long blockedSinceUs = Long.MAX_VALUE;
    long expiresAtUs = Long.MAX_VALUE;

    Request(Part part, long deadlineUs, History history) {
      this.history = history;
      this.part = part;
      this.deadlineUs = deadlineUs;
    }
  }

  /** What is remembered of a recently requested segment. */
  private static final class History {
    /** When it would play if its clip had started at the request. */
    long playTimeUs;

    /** How often all that was requested of it has been released. */
    int roundCount;

    long roundAtUs;

    final Map<Integer, Long> releasedAtUsByIndex = new HashMap<>();
  }

  private final ContentCatalogue catalogue;
  private final Map<SegmentId, Request> requests = new LinkedHashMap<>();
  private final Map<SegmentId, History> histories = new LinkedHashMap<>();

  ReplayQueue(ContentCatalogue catalogue) {
    this.catalogue = catalogue;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Returns whether any request is for past live video. */
  boolean hasRecovery(long nowUs) {
    return requests.keySet().stream().anyMatch(id -> catalogue.isRecovery(nowUs, id));
  }

  /** Returns the duration of the past live video that is requested. */
  int getRecoveryMs(long nowUs) {
    return requests.values().stream()
        .filter(
            request ->
                catalogue.isRecovery(nowUs, request.part.segment())
                    && request.part.countGenerations() > 0)
        .map(request -> catalogue.findManifestFor(request.part.segment()))
        .filter(Objects::nonNull)
        .mapToInt(Manifest::durationMs)
        .sum();
  }

  void addRequest(long nowUs, int phoneId, UplinkMessage.StripeRequest message) {
    Part part = removeReleasedGenerations(nowUs, message.part());
    if (requests.size() < MAX_REQUEST_COUNT || requests.containsKey(part.segment())) {
      Request request =
          requests.computeIfAbsent(part.segment(), unused -> createRequest(nowUs, part));
      request.part = request.part.mergeWith(part);
      request.cachedMaskByPhoneId.put(phoneId, message.cachedMask());
      request.readyAtUs = Math.min(request.readyAtUs, nowUs + MERGE_DELAY_US);
      request.expiresAtUs = nowUs + REQUEST_LIFETIME_US;
    }
  }

  private Part removeReleasedGenerations(long nowUs, Part part) {
    History history = histories.get(part.segment());
    return history == null
        ? part
        : part.filterGenerations(
            index ->
                nowUs - history.releasedAtUsByIndex.getOrDefault(index, Times.NEVER_US)
                    > HOLDOFF_US);
  }

  private Request createRequest(long nowUs, Part part) {
    SegmentId segment = part.segment();
    History previous = histories.get(segment.withNumber(segment.number() - 1));
    long previousUs = previous == null ? Times.NEVER_US : previous.playTimeUs;
    Manifest manifest = catalogue.findManifestFor(segment);
    long playTimeUs =
        Math.max(
            nowUs,
            previousUs
                + 1000L * (manifest == null ? StreamFormat.MAX_SEGMENT_MS : manifest.durationMs()));
    History history = histories.computeIfAbsent(segment, unused -> new History());
    history.playTimeUs = playTimeUs;
    if (histories.size() > 4 * MAX_REQUEST_COUNT) {
      histories.remove(histories.keySet().iterator().next());
    }
    boolean gap = part.countGenerations() <= MAX_GAP_GENERATION_COUNT;
    return new Request(
        part, gap ? playTimeUs : Math.max(playTimeUs, nowUs + START_DELAY_US), history);
  }

  /**
   * Drops the requests for an upload from {@code pushed} on, because its push brings them. Requests
   * for a camera's segments stay, because they may be for recovery.
   */
  void yieldToPush(SegmentId pushed) {
    if (catalogue.getDirectory().getRank(pushed.streamId()) < 0) {
      requests.keySet().removeIf(id -> id.streamId() == pushed.streamId() && !id.precedes(pushed));
    }
  }

  /** Removes and returns the next generation whose content is available, or null. */
  @Nullable Item pollItem(long nowUs) {
    requests
        .values()
        .removeIf(request -> request.part.countGenerations() == 0 || request.expiresAtUs < nowUs);
    for (SegmentId segment : listSegmentsInOrder(nowUs)) {
      Request request = Objects.requireNonNull(requests.get(segment));
      Item item =
          catalogue.isDistributable(segment.streamId()) ? takeItem(nowUs, segment, request) : null;
      request.blockedSinceUs =
          item == null ? Math.min(nowUs, request.blockedSinceUs) : Long.MAX_VALUE;
      if (item != null) {
        return item;
      }
      if (request.part.countGenerations() == 0
          || nowUs - request.blockedSinceUs > LOAD_TIMEOUT_US) {
        requests.remove(segment);
      }
    }
    return null;
  }

  /**
   * Orders segments by deadline. One that plays before another of its stream and rendition is due
   * no later than that. Repeated recovery yields, or the weakest phone would hold up all others.
   */
  private List<SegmentId> listSegmentsInOrder(long nowUs) {
    List<SegmentId> segments = new ArrayList<>(requests.keySet());
    segments.sort(Comparator.comparingInt(SegmentId::number).reversed());
    Map<SegmentId, Long> deadlinesUs = new HashMap<>();
    Map<SegmentId, Long> laterDeadlinesUs = new HashMap<>();
    for (SegmentId segment : segments) {
      Request request = Objects.requireNonNull(requests.get(segment));
      boolean recovery = catalogue.isRecovery(nowUs, segment);
      boolean yielding = recovery && nowUs - request.history.roundAtUs < MAX_YIELD_US;
      int roundCount = yielding ? request.history.roundCount : 0;
      long deadlineUs =
          laterDeadlinesUs.merge(segment.withNumber(0), request.deadlineUs, Math::min)
              + START_DELAY_US * Math.min(MAX_YIELDED_ROUND_COUNT, roundCount);
      long overdueUs = recovery ? Math.max(0, nowUs - deadlineUs) : 0;
      deadlinesUs.put(segment, deadlineUs - (RECOVERY_DELAY_WEIGHT - 1) * overdueUs);
    }
    segments.sort(
        Comparator.<SegmentId>comparingLong(
                segment -> Objects.requireNonNull(deadlinesUs.get(segment)))
            .thenComparingInt(SegmentId::number));
    return segments;
  }

  private @Nullable Item takeItem(long nowUs, SegmentId segment, Request request) {
    SignedRecord record = catalogue.loadManifest(nowUs, segment);
    if (record == null || nowUs < request.readyAtUs) {
      return null;
    }
    List<GenerationInfo> generations = ((Manifest) record.getBody()).generations();
    for (GenerationInfo generation : generations) {
      long bit = 1L << generation.index();
      int deficit = request.part.getDeficit(generation.index());
      if (deficit > 0) {
        ContentCatalogue.Entry entry = catalogue.loadGeneration(nowUs, segment, generation.id());
        if (entry == null) {
          return null;
        }
        request.part =
            request.part.filterGenerations(
                index -> index > generation.index() && index < generations.size());
        request.history.releasedAtUsByIndex.put(generation.index(), nowUs);
        request.history.roundAtUs = nowUs;
        request.history.roundCount += request.part.countGenerations() == 0 ? 1 : 0;
        Set<Integer> lackingIds = new HashSet<>(request.cachedMaskByPhoneId.keySet());
        boolean cached =
            lackingIds.removeIf(
                phoneId -> (request.cachedMaskByPhoneId.getOrDefault(phoneId, 0L) & bit) != 0);
        return new Item(
            entry,
            deficit == Part.WHOLE
                ? generation.getSymbolCount()
                : Math.min(deficit, generation.getSymbolCount()),
            cached,
            lackingIds);
      }
    }
    request.part = request.part.filterGenerations(index -> false);
    return null;
  }
}
