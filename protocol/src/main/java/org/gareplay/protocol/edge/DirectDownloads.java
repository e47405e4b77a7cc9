package org.gareplay.protocol.edge;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;

/** Admits phones' requests for symbols within a byte budget and the downloader budget. */
final class DirectDownloads {
  /** The sustained budget per served cluster: most of one copy of a 4 Mbit/s stream. */
  private static final double CLUSTER_BYTES_PER_SECOND = 420_000;

  private static final double BURST_SECONDS = 2;

  /** Dependent layers may use this share of the burst, so that key layers always find budget. */
  private static final double DEPENDENT_SHARE = 0.7;

  /** A request for more of a dependent layer than this would displace many smaller ones. */
  private static final int MAX_DEPENDENT_BYTES = 300_000;

  private static final int MAX_HEAD_SYMBOL_COUNT = 60;

  /** Visitors may load a sector whose edges do not count them, so they get few downloads. */
  private static final double VISITOR_DOWNLOADS_PER_SECOND = 1.5;

  private final EdgeContext context;
  private final TokenBucket visitorAllowance = new TokenBucket();
  private final TokenBucket bucket = new TokenBucket();
  private double bytesPerSecond;

  DirectDownloads(EdgeContext context) {
    this.context = context;
  }

  void setBudget(int clusterCount, double availableMbps) {
    bytesPerSecond = Math.min(clusterCount * CLUSTER_BYTES_PER_SECOND, availableMbps * 1e6 / 8);
  }

  /** Serves the key layer of a request, then the dependent layer; each wholly or not at all. */
  void serveRequest(
      long nowUs, Session session, boolean head, UplinkMessage.SymbolRequest request) {

    // A head holds its slot whether or not this request is served.
    if ((!head && !context.downloaders.canAdmitOptional(session.phoneId))
        || session.isStatusPending()
        || (session.visitor
            && !head
            && !visitorAllowance.tryTake(
                nowUs,
                1,
                VISITOR_DOWNLOADS_PER_SECOND,
                BURST_SECONDS * VISITOR_DOWNLOADS_PER_SECOND))) {
      context.counters.increment("direct_downloads_refused");
      return;
    }
    int sentBytes = serveLayer(nowUs, session, request, true);
    // A long download would hold up the stripes that a head relays for everyone.
    if (sentBytes >= 0
        && !(head
            && request.deficits().stream().mapToInt(Deficit::symbolCount).sum()
                > MAX_HEAD_SYMBOL_COUNT)) {
      sentBytes += Math.max(0, serveLayer(nowUs, session, request, false));
    }
    if (sentBytes <= 0) {
      context.counters.increment("direct_downloads_refused");
      return;
    }
    context.counters.increment("direct_downloads");
    context.counters.add("direct_download_bytes", sentBytes);
    if (!head) {
      context.downloaders.endDownload(nowUs, session.phoneId);
      context.requestStatus(nowUs, session);
    }
  }

  /** Returns the bytes sent, or -1 if the layer was refused. */
  private int serveLayer(
      long nowUs, Session session, UplinkMessage.SymbolRequest request, boolean keyLayer) {
    Map<ContentCatalogue.Entry, Integer> counts = new LinkedHashMap<>();
    int bytes = 0;
    for (Deficit deficit : request.deficits()) {
      ContentCatalogue.Entry entry =
          context.catalogue.loadGeneration(nowUs, request.segment(), deficit.generationId());
      if (entry == null || !context.catalogue.isDistributable(entry.info.segment().streamId())) {
        return -1;
      }
      int count = Math.min(deficit.symbolCount(), entry.info.getSymbolCount());
      if (entry.info.keyLayer() == keyLayer && counts.putIfAbsent(entry, count) == null) {
        bytes += count * entry.info.getSymbolBytes();
      }
    }
    double burstBytes = BURST_SECONDS * bytesPerSecond * (keyLayer ? 1 : DEPENDENT_SHARE);
    if (bytes > 0
        && ((!keyLayer && bytes > MAX_DEPENDENT_BYTES)
            || !session.downloadAllowance.tryTake(
                nowUs, bytes, CLUSTER_BYTES_PER_SECOND / 2, 1.5 * CLUSTER_BYTES_PER_SECOND)
            || !bucket.tryTake(nowUs, bytes, bytesPerSecond, burstBytes))) {
      return -1;
    }
    counts.forEach(
        (entry, count) -> {
          List<byte[]> symbols = new ArrayList<>();
          for (int index = 0; index < count; index++) {
            symbols.add(entry.encodeSymbol(context.drawCodedSymbolId()));
          }
          context.sendStripe(
              session, new DownlinkMessage.Stripe(entry.info.id(), nowUs, false, 0, symbols));
        });
    return bytes;
  }
}
