package org.gareplay.protocol.edge.admission;

import java.util.function.Supplier;
import org.gareplay.codec.Projection;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Answers checksum requests within limits on computation and tower traffic. A phone can learn two
 * seeds per generation: its group's and its personal one. See journal/pollution-recovery.md.
 */
public final class ChecksumService {
  private static final int GROUP_COUNT = 16;

  /** Content bytes projected for one phone per second, and in one burst. */
  private static final double PHONE_BYTES_PER_SECOND = 4e6;

  private static final double EDGE_BYTES_PER_SECOND = 100e6;
  private static final double EDGE_BURST_BYTES = 10e6;

  /** The share of the sector's capacity that one edge's answers may use. */
  private static final double DOWNLINK_SHARE = 0.05;

  private final ContentCatalogue catalogue;
  private final Downlink downlink;
  private final Supplier<EdgeConfig.Capacity> capacity;
  private final Counters counters;
  private final byte[] secret;
  private final TokenBucket projectionAllowance = new TokenBucket();
  private final TokenBucket downlinkAllowance = new TokenBucket();

  public ChecksumService(
      ContentCatalogue catalogue,
      Downlink downlink,
      Supplier<EdgeConfig.Capacity> capacity,
      Counters counters,
      byte[] secret) {
    this.catalogue = catalogue;
    this.downlink = downlink;
    this.capacity = capacity;
    this.counters = counters;
    this.secret = secret;
  }

  public void serveRequest(long nowUs, Session session, UplinkMessage.ChecksumRequest request) {
    ContentCatalogue.Entry entry =
        catalogue.loadGeneration(nowUs, request.segment(), request.generationId());
    if (entry == null) {
      return;
    }
    long seed = deriveSeed(session.phoneId, request);
    byte[] checksums = entry.checksumsBySeed.get(seed);
    if (!takeAllowances(nowUs, session, entry, checksums != null)) {
      counters.increment("checksum_requests_refused");
      return;
    }
    if (checksums == null) {
      checksums = entry.computeChecksums(seed);
      if (!request.personal()) {
        entry.checksumsBySeed.put(seed, checksums);
      }
    }
    counters.increment("checksum_requests_served");
    downlink.sendMessage(
        session.connectionId, new DownlinkMessage.Checksums(entry.info.id(), seed, checksums));
  }

  /** Charges the phone for cached answers too, so that it cannot exhaust the downlink share. */
  private boolean takeAllowances(
      long nowUs, Session session, ContentCatalogue.Entry entry, boolean cached) {
    int contentBytes = entry.info.length();
    int answerBytes =
        DownlinkMessage.Checksums.HEADER_BYTES
            + Projection.CHECKSUM_BYTES * entry.info.getSymbolCount();
    double downlinkBytesPerSecond = DOWNLINK_SHARE * capacity.get().sectorMbps() * 1e6 / 8;
    return session.checksumAllowance.tryTake(
            nowUs, contentBytes, PHONE_BYTES_PER_SECOND, PHONE_BYTES_PER_SECOND)
        && (cached
            || projectionAllowance.tryTake(
                nowUs, contentBytes, EDGE_BYTES_PER_SECOND, EDGE_BURST_BYTES))
        && downlinkAllowance.tryTake(
            nowUs, answerBytes, downlinkBytesPerSecond, downlinkBytesPerSecond);
  }

  /** All edges derive the same seed, so a phone learns nothing by asking another edge. */
  private long deriveSeed(int phoneId, UplinkMessage.ChecksumRequest request) {
    return Sha256.hashBytes(
            new WireWriter()
                .writeString("checksum")
                .writeBlob(secret)
                .writeInt64(request.generationId())
                .writeBoolean(request.personal())
                .writeInt32(request.personal() ? phoneId : Math.floorMod(phoneId, GROUP_COUNT))
                .toByteArray())
        .word0();
  }
}
