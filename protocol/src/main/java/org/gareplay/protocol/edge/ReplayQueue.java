package org.gareplay.protocol.edge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/**
 * Merges a cluster's requests for saved segments and releases their generations in request order.
 */
final class ReplayQueue {
  private static final int MAX_REQUEST_COUNT = 64;

  /** A generation is not sent again within this time; phones repair small deficits by feedback. */
  private static final long HOLDOFF_US = 2_000_000;

  /** The other heads report their caches within this time of the first. */
  private static final long MERGE_DELAY_US = 25_000;

  /** A request is dropped if the origin does not supply its segment within this time. */
  private static final long LOAD_TIMEOUT_US = 1_000_000;

  /**
   * A stream with this few requested generations has a gap to fill, which must not wait for a clip.
   */
  private static final int MAX_GAP_GENERATION_COUNT = Integer.getInteger("gareplay.gap", 2);

  private static final int PUSH_PHONE_ID = -1;

  /** A generation that is due, whether a head said that it holds it, and which said not. */
  record Item(ContentCatalogue.Entry entry, boolean cached, Set<Integer> lackingIds) {}

  private static final class Request {
    long generationMask;
    final Map<Integer, Long> cachedMaskByPhoneId = new HashMap<>();
    long readyAtUs = Long.MAX_VALUE;
    long blockedSinceUs = Long.MAX_VALUE;

    boolean isOnlyPushed() {
      return Integer.getInteger("gareplay.push", 1) == 1
          && cachedMaskByPhoneId.size() == 1
          && cachedMaskByPhoneId.containsKey(PUSH_PHONE_ID);
    }
  }

  private final ContentCatalogue catalogue;
  private final Map<SegmentId, Request> requests = new LinkedHashMap<>();
  private final Map<Long, Long> sentAtUsByGenerationId = new HashMap<>();

  private final Set<SegmentId> requestedSegments = new LinkedHashSet<>();
  private boolean gapSentLast;

  ReplayQueue(ContentCatalogue catalogue) {
    this.catalogue = catalogue;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void addRequest(long nowUs, int phoneId, UplinkMessage.StripeRequest message) {
    if (requests.size() < MAX_REQUEST_COUNT || requests.containsKey(message.segment())) {
      Request request = requests.computeIfAbsent(message.segment(), unused -> new Request());
      if (request.isOnlyPushed()) {
        // A push holds no position among the requests.
        requests.remove(message.segment());
        requests.put(message.segment(), request);
      }
      request.generationMask |= message.generationMask();
      if (requestedSegments.add(message.segment())
          && requestedSegments.size() > 4 * MAX_REQUEST_COUNT) {
        requestedSegments.remove(requestedSegments.iterator().next());
      }
      request.cachedMaskByPhoneId.put(phoneId, message.cachedMask());
      request.readyAtUs = Math.min(request.readyAtUs, nowUs + MERGE_DELAY_US);
    }
  }

  /** Queues the segments of a popular clip that nobody in range has asked for yet. */
  void pushClip(long nowUs, ClipEntry clip) {
    for (int index = 0; index < clip.segmentHashes().size(); index++) {
      if (!requestedSegments.contains(clip.getSegment(index))) {
        addRequest(
            nowUs, PUSH_PHONE_ID, new UplinkMessage.StripeRequest(clip.getSegment(index), -1L, 0));
      }
    }
  }

  /** Removes and returns the next generation whose content is available, or null. */
  @Nullable Item pollItem(long nowUs) {
    Set<Integer> gapStreamIds = gapSentLast ? Collections.emptySet() : findGapStreamIds();
    for (SegmentId segment : listSegmentsInOrder(gapStreamIds)) {
      Request request = Objects.requireNonNull(requests.get(segment));
      Item item =
          catalogue.isDistributable(segment.streamId()) ? takeItem(nowUs, segment, request) : null;
      request.blockedSinceUs =
          item == null ? Math.min(nowUs, request.blockedSinceUs) : Long.MAX_VALUE;
      if (item != null) {
        gapSentLast = gapStreamIds.contains(segment.streamId());
        return item;
      }
      if (request.generationMask == 0 || nowUs - request.blockedSinceUs > LOAD_TIMEOUT_US) {
        requests.remove(segment);
      }
    }
    return null;
  }

  private Set<Integer> findGapStreamIds() {
    Map<Integer, Integer> generationCounts = new LinkedHashMap<>();
    requests.forEach(
        (segment, request) ->
            generationCounts.merge(
                segment.streamId(), Long.bitCount(request.generationMask), Integer::sum));
    generationCounts.values().removeIf(count -> count > MAX_GAP_GENERATION_COUNT);
    return generationCounts.keySet();
  }

  /**
   * Lists {@code firstStreamIds}, then the other streams by their oldest request, then those that
   * are only pushed. The segments of a stream are in playback order.
   */
  private List<SegmentId> listSegmentsInOrder(Set<Integer> firstStreamIds) {
    List<SegmentId> segments = new ArrayList<>(requests.keySet());
    List<Integer> streamIds = new ArrayList<>(firstStreamIds);
    requests.forEach(
        (segment, request) -> {
          if (!request.isOnlyPushed()) {
            streamIds.add(segment.streamId());
          }
        });
    segments.forEach(segment -> streamIds.add(segment.streamId()));
    segments.sort(
        Comparator.<SegmentId>comparingInt(segment -> streamIds.indexOf(segment.streamId()))
            .thenComparingInt(SegmentId::number));
    return segments;
  }

  private @Nullable Item takeItem(long nowUs, SegmentId segment, Request request) {
    SignedRecord record = catalogue.loadManifest(nowUs, segment);
    if (record == null || nowUs < request.readyAtUs) {
      return null;
    }
    sentAtUsByGenerationId.values().removeIf(sentAtUs -> nowUs - sentAtUs > HOLDOFF_US);
    for (GenerationInfo generation : ((Manifest) record.getBody()).generations()) {
      long bit = 1L << generation.index();
      if ((request.generationMask & bit) != 0
          && !sentAtUsByGenerationId.containsKey(generation.id())) {
        ContentCatalogue.Entry entry = catalogue.loadGeneration(nowUs, segment, generation.id());
        if (entry == null) {
          return null;
        }
        request.generationMask &= ~bit;
        sentAtUsByGenerationId.put(generation.id(), nowUs);
        Set<Integer> lackingIds = new HashSet<>(request.cachedMaskByPhoneId.keySet());
        boolean cached =
            lackingIds.removeIf(
                phoneId -> (request.cachedMaskByPhoneId.getOrDefault(phoneId, 0L) & bit) != 0);
        return new Item(entry, cached, lackingIds);
      }
      request.generationMask &= ~bit;
    }
    request.generationMask = 0;
    return null;
  }
}
