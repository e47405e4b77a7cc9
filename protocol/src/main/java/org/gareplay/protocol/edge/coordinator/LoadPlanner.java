package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.Directory;

/**
 * Divides a zone's airtime: needed live frames first, then replays, contention and optional frames.
 */
final class LoadPlanner {
  /** What key layers, small symbols and a segment's variation in size leave of the goodput. */
  static final double EFFICIENCY = 0.93;

  /** The frames that the weakest phone needs, over the mean that would just suffice. */
  private static final double REDUNDANCY_FACTOR = 1.06;

  /** A higher rendition needs this much room: a segment varies in size by about as much. */
  private static final double RISE_FACTOR = 1.1;

  /** However many phones wait for saved video, live video keeps a fifth. */
  private static final double MAX_REPLAY_SHARE = 0.8;

  /** A phone that waits for saved video weighs this much more than one that watches live. */
  private static final double REPLAY_WEIGHT = 1.5;

  /** Needed frames leave the rest of the airtime for a key frame's queue to drain. */
  private static final double MAX_NEEDED_SHARE = 0.9;

  /** A replay starts once its first segment has arrived, so it must arrive faster than it plays. */
  private static final double REPLAY_SPEED = 2;

  /** A low margin shows bursts that the mean delivery hides. They at most double the redundancy. */
  private static final double MIN_PROTECTED_MARGIN = 0.25;

  /** Smaller blocks have downloader slots for only a few heads, which leave phones unreached. */
  private static final int MAX_SPARSE_PHONE_COUNT = 40;

  /** In a sparse zone, the median phone hears little more than its own block's heads. */
  private static final double MAX_SPARSE_SHARE = 1.0 / 3;

  /** Needed frames up to this share leave room for requests, members and optional frames. */
  private static final double MAX_SPARSE_NEEDED_SHARE = 0.5;

  /** Optional frames span windows, and so serve the phones whose requests nobody hears. */
  private static final double MIN_OPTIONAL_MARGIN = 0.6;

  private LoadPlanner() {}

  /**
   * Returns the load of {@code streams}, which are in rank order.
   *
   * @param previous the zone's schedule with the previous load
   * @param audienceShare the share of the phones that wait for saved segments
   */
  static Load planLoad(
      ZoneSchedule previous,
      RadioProfile radio,
      List<Directory.Entry> streams,
      List<Demand> clips,
      RenditionRates rates,
      int playoutDelayMs,
      double towerKbps,
      double audienceShare) {
    Delivery delivery = previous.delivery();
    double airtimeKbps = getAirtimeKbps(previous.plan(), delivery, radio);
    double radioKbps =
        previous.controller().getLimitKbps(EFFICIENCY * delivery.recentShare() * airtimeKbps);
    double replayShare = Math.min(MAX_REPLAY_SHARE, REPLAY_WEIGHT * audienceShare);
    double liveKbps = (1 - replayShare) * Math.min(radioKbps, EFFICIENCY * towerKbps);
    double sheddingKbps = Math.min(towerKbps, EFFICIENCY * delivery.quartileShare() * airtimeKbps);
    StreamAllocator.Result live =
        StreamAllocator.allocateStreams(streams, rates, liveKbps, sheddingKbps, playoutDelayMs);
    if (live.kbps() > previous.load().kbps()) {
      live =
          StreamAllocator.allocateStreams(
              streams,
              rates,
              Math.max(previous.load().kbps(), liveKbps / RISE_FACTOR),
              sheddingKbps,
              playoutDelayMs);
    }
    double kbps = Math.max(1, live.kbps());
    // Phones that miss in sparse blocks hear no head, so they need members and not more frames.
    boolean smallBlocks = getMeanPhoneCount(previous) < MAX_SPARSE_PHONE_COUNT;
    boolean sparse = smallBlocks && delivery.medianShare() < MAX_SPARSE_SHARE;
    // While layers are shed, more redundancy would only delay the key layers. It also takes the
    // airtime that the rendition has left to saved video.
    double minMargin = Math.max(MIN_PROTECTED_MARGIN, replayShare / MAX_REPLAY_SHARE);
    double margin =
        sparse || Allocation.isAnyShed(live.allocations())
            ? 1
            : Math.max(minMargin, previous.controller().margin());
    // Frames beyond the airtime would only queue, and delay the following segments.
    double redundancy =
        Math.max(
            1,
            Math.min(
                REDUNDANCY_FACTOR / delivery.weakShare() / Math.sqrt(margin),
                MAX_NEEDED_SHARE * airtimeKbps / kbps));
    double neededShare = redundancy * kbps / airtimeKbps;
    boolean roomy = neededShare < MAX_SPARSE_NEEDED_SHARE;
    double topKbps = streams.stream().mapToDouble(stream -> rates.getKbps(stream, 0)).sum();
    SupplyPlanner.Supply supply =
        SupplyPlanner.planSupply(
            previous,
            new SupplyPlanner.RadioLoad(
                kbps,
                topKbps,
                redundancy,
                neededShare,
                replayShare,
                margin,
                sparse || (smallBlocks && roomy)),
            towerKbps);
    int contentionPercent = supply.contentionPercent();
    // A full channel carries only the pushed clip. Where phones may ask, two clips share the air.
    double replayKbps =
        (Math.min(airtimeKbps / redundancy, towerKbps) - kbps)
            / (REPLAY_SPEED * (contentionPercent == 0 ? 1 : 2));
    return new Load(
        live.allocations(),
        grantClips(clips, replayKbps),
        live.kbps(),
        topKbps / Math.max(1, radioKbps),
        topKbps / Math.max(1, towerKbps),
        redundancy,
        supply.ratio(),
        supply.factor(),
        // After misses, some of the idle turns are of more use to repair and member relays.
        (1 - contentionPercent / 200.0)
            * Math.max(roomy || sparse ? MIN_OPTIONAL_MARGIN : 0, previous.controller().margin()),
        new SpareAirtime(contentionPercent, roundDown(replayKbps)));
  }

  private static List<Grant> grantClips(List<Demand> clips, double replayKbps) {
    List<Grant> grants = new ArrayList<>();
    for (Demand clip : clips) {
      int rendition = 0;
      while (rendition < clip.renditionKbps().size() - 1
          && clip.renditionKbps().get(rendition) > replayKbps) {
        rendition++;
      }
      grants.add(new Grant(clip.id(), rendition, clip.renditionKbps().get(rendition)));
    }
    return grants;
  }

  private static double getMeanPhoneCount(ZoneSchedule zone) {
    return zone.blocks().stream()
        .mapToInt(ZoneSchedule.Block::phoneCount)
        .filter(count -> count > 0)
        .average()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Returns the bitrate of frames that the heads can transmit in all slots together. */
  static double getAirtimeKbps(AirtimePlan plan, Delivery delivery, RadioProfile radio) {
    return delivery.usableShare() * AirtimePlan.getChannelKbps(radio, plan.rate());
  }

  /**
   * Returns a replay bitrate in steps of a quarter octave, because every change is sent to every
   * head.
   */
  private static int roundDown(double replayKbps) {
    int kbps = (int) Math.max(4, Math.min(0xffff, replayKbps));
    return kbps - kbps % (Integer.highestOneBit(kbps) / 4);
  }
}
