package org.gareplay.protocol.edge;

import java.util.ArrayList;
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

  /** A generation that is due, whether a head said that it holds it, and which said not. */
  record Item(ContentCatalogue.Entry entry, boolean cached, Set<Integer> lackingIds) {}

  private static final class Request {
    long generationMask;
    final Map<Integer, Long> cachedMaskByPhoneId = new HashMap<>();
    long readyAtUs = Long.MAX_VALUE;
    long blockedSinceUs = Long.MAX_VALUE;
  }

  private final ContentCatalogue catalogue;
  private final Map<SegmentId, Request> requests = new LinkedHashMap<>();
  private final Map<Long, Long> sentAtUsByGenerationId = new HashMap<>();

  private final Set<SegmentId> requestedSegments = new LinkedHashSet<>();

  ReplayQueue(ContentCatalogue catalogue) {
    this.catalogue = catalogue;
  }

  void addRequest(long nowUs, int phoneId, UplinkMessage.StripeRequest message) {
    if (requests.size() < MAX_REQUEST_COUNT || requests.containsKey(message.segment())) {
      Request request = requests.computeIfAbsent(message.segment(), unused -> new Request());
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
        addRequest(nowUs, -1, new UplinkMessage.StripeRequest(clip.getSegment(index), -1L, 0));
      }
    }
  }

  /** Removes and returns the next generation whose content is available, or null. */
  @Nullable Item pollItem(long nowUs) {
    for (SegmentId segment : listSegmentsInOrder()) {
      Request request = Objects.requireNonNull(requests.get(segment));
      Item item =
          catalogue.isDistributable(segment.streamId()) ? takeItem(nowUs, segment, request) : null;
      request.blockedSinceUs =
          item == null ? Math.min(nowUs, request.blockedSinceUs) : Long.MAX_VALUE;
      if (item != null) {
        return item;
      }
      if (request.generationMask == 0 || nowUs - request.blockedSinceUs > LOAD_TIMEOUT_US) {
        requests.remove(segment);
      }
    }
    return null;
  }

  /** Orders streams by their oldest request, and the segments of a stream as they are played. */
  private List<SegmentId> listSegmentsInOrder() {
    List<SegmentId> segments = new ArrayList<>(requests.keySet());
    List<Integer> streamIds = new ArrayList<>();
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
