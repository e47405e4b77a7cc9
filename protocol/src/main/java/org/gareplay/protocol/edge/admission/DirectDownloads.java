package org.gareplay.protocol.edge.admission;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;

/** Admits phones' requests for symbols within a byte budget and the downloader budget. */
public final class DirectDownloads {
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

  private final ContentCatalogue catalogue;
  private final Downlink downlink;
  private final DownloaderBudget downloaders;
  private final SplittableRandom random;
  private final Counters counters;
  private final TokenBucket visitorAllowance = new TokenBucket();
  private final TokenBucket bucket = new TokenBucket();
  private double bytesPerSecond;

  public DirectDownloads(
      ContentCatalogue catalogue,
      Downlink downlink,
      DownloaderBudget downloaders,
      SplittableRandom random,
      Counters counters) {
    this.catalogue = catalogue;
    this.downlink = downlink;
    this.downloaders = downloaders;
    this.random = random;
    this.counters = counters;
  }

  public void setBudget(int clusterCount, double availableMbps) {
    bytesPerSecond = Math.min(clusterCount * CLUSTER_BYTES_PER_SECOND, availableMbps * 1e6 / 8);
  }

  /** Serves the key layer of a request, then the dependent layer; each wholly or not at all. */
  public void serveRequest(
      long nowUs, Session session, boolean head, UplinkMessage.SymbolRequest request) {

    // A head holds its slot whether or not this request is served.
    if ((!head && !downloaders.canAdmitOptional(session.phoneId))
        || session.isStatusPending()
        || (session.visitor
            && !head
            && !visitorAllowance.tryTake(
                nowUs,
                1,
                VISITOR_DOWNLOADS_PER_SECOND,
                BURST_SECONDS * VISITOR_DOWNLOADS_PER_SECOND))) {
      counters.increment("direct_downloads_refused");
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
      counters.increment("direct_downloads_refused");
      return;
    }
    counters.increment("direct_downloads");
    counters.add("direct_download_bytes", sentBytes);
    if (!head) {
      downloaders.endDownload(nowUs, session.phoneId);
      downlink.requestStatus(nowUs, session);
    }
  }

  /** Returns the bytes sent, or -1 if the layer was refused. */
  private int serveLayer(
      long nowUs, Session session, UplinkMessage.SymbolRequest request, boolean keyLayer) {
    Map<ContentCatalogue.Entry, Integer> counts = new LinkedHashMap<>();
    int bytes = 0;
    for (Deficit deficit : request.deficits()) {
      ContentCatalogue.Entry entry =
          catalogue.loadGeneration(nowUs, request.segment(), deficit.generationId());
      if (entry == null || !catalogue.isDistributable(entry.info.segment().streamId())) {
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
            symbols.add(entry.encodeSymbol(ContentEngine.drawCodedSymbolId(random)));
          }
          downlink.sendStripe(
              session, new DownlinkMessage.Stripe(entry.info.id(), nowUs, false, 0, symbols));
        });
    return bytes;
  }
}
