package org.gareplay.protocol.edge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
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

  ReplayQueue(ContentCatalogue catalogue) {
    this.catalogue = catalogue;
  }

  void addRequest(long nowUs, int phoneId, UplinkMessage.StripeRequest message) {
    if (requests.size() < MAX_REQUEST_COUNT || requests.containsKey(message.segment())) {
      Request request = requests.computeIfAbsent(message.segment(), unused -> new Request());
      request.generationMask |= message.generationMask();
      request.cachedMaskByPhoneId.put(phoneId, message.cachedMask());
      request.readyAtUs = Math.min(request.readyAtUs, nowUs + MERGE_DELAY_US);
    }
  }

  /** Removes and returns the next generation whose content is available, or null. */
  @Nullable Item pollItem(long nowUs) {
    for (Iterator<Map.Entry<SegmentId, Request>> iterator = requests.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<SegmentId, Request> pending = iterator.next();
      Request request = pending.getValue();
      Item item =
          catalogue.isDistributable(pending.getKey().streamId())
              ? takeItem(nowUs, pending.getKey(), request)
              : null;
      request.blockedSinceUs =
          item == null ? Math.min(nowUs, request.blockedSinceUs) : Long.MAX_VALUE;
      if (item != null) {
        return item;
      }
      if (request.generationMask == 0 || nowUs - request.blockedSinceUs > LOAD_TIMEOUT_US) {
        iterator.remove();
      }
    }
    return null;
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
        boolean cached = lackingIds.removeIf(phoneId -> (request.cachedMaskByPhoneId.getOrDefault(phoneId, 0L) & bit) != 0);
        return new Item(entry, cached, lackingIds);
      }
      request.generationMask &= ~bit;
    }
    request.generationMask = 0;
    return null;
  }
}
