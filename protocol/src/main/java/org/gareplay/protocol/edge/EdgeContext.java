package org.gareplay.protocol.edge;

import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.Counters;

/** The settings and services that the parts of one edge share. */
final class EdgeContext {
  /** A head starts to transmit when the first message of its stripe arrives. */
  private static final int SYMBOLS_PER_MESSAGE = 5;

  final EdgeHost host;
  final ContentCatalogue catalogue;
  final SplittableRandom random;
  final Counters counters = new Counters();
  final DownloaderBudget downloaders = new DownloaderBudget();
  EdgeConfig.Capacity capacity;

  EdgeContext(EdgeConfig config, EdgeHost host, ContentEngine engine) {
    this.host = host;
    catalogue = new ContentCatalogue(host, engine);
    random = new SplittableRandom(config.randomSeed());
    capacity = config.capacity();
  }

  void sendMessage(int connectionId, DownlinkMessage message) {
    byte[] bytes = message.toBytes();
    counters.add("downlink_bytes", bytes.length);
    host.sendToPhone(connectionId, bytes);
  }

  /** Asks for proof of life; the phone is no candidate for any duty until it answers. */
  void requestStatus(long nowUs, Session session) {
    session.statusRequestedAtUs = nowUs;
    sendMessage(session.connectionId, new DownlinkMessage.StatusRequest(nowUs));
  }

  void sendRecord(Session session, SignedRecord record, int broadcastCount) {
    sendMessage(session.connectionId, new DownlinkMessage.RecordDelivery(record, broadcastCount));
  }

  /** Sends a stripe as several short messages; the last one carries the quota of recoded frames. */
  void sendStripe(Session session, DownlinkMessage.Stripe stripe) {
    List<byte[]> symbols = stripe.symbols();
    int start = 0;
    int quota = stripe.quota();
    do {
      int end = Math.min(symbols.size(), start + SYMBOLS_PER_MESSAGE);
      int partQuota = end == symbols.size() ? quota : Math.min(quota, end - start);
      DownlinkMessage.Stripe part =
          new DownlinkMessage.Stripe(
              stripe.generationId(),
              stripe.edgeTimeUs(),
              stripe.live(),
              partQuota,
              symbols.subList(start, end));
      counters.add("downlink_bytes", part.getSizeBytes());
      host.sendStripe(session.connectionId, part);
      quota -= partQuota;
      start = end;
    } while (start < symbols.size());
  }

  int drawCodedSymbolId() {
    return random.nextInt(GenerationInfo.MAX_SYMBOL_COUNT, Integer.MAX_VALUE);
  }
}
