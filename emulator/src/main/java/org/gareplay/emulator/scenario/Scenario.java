package org.gareplay.emulator.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.emulator.channel.RadioImpairments;
import org.gareplay.emulator.channel.Wall;

/**
 * A validated scenario; see {@link ScenarioParser} and docs/scenarios.md. The {@code draw} methods
 * are pure functions of the scenario, so every process and every protocol gets the same values.
 *
 * @param json the source document with all overrides applied
 * @param directory the directory against which relative file names in {@code json} are resolved
 */
public record Scenario(
    long seed,
    double durationS,
    double warmupS,
    ProtocolKind protocol,
    int playoutDelayMs,
    OriginSettings origin,
    List<Area> layout,
    List<Wall> walls,
    DeclaredSettings declared,
    List<StreamSettings> streams,
    List<ClipSettings> clips,
    ChannelSettings radio,
    TowerSettings tower,
    PhoneSettings phones,
    List<ScenarioEvent> events,
    String json,
    Path directory) {

  /** Cameras stop this long before the end of the run. */
  public static final int FEED_STOP_MARGIN_S = 4;

  private static final double CLIP_DELAY_SIGMA = 0.9;
  private static final double MAX_CLIP_DELAY_S = 35;

  public int getClusterCount() {
    return layout.stream().mapToInt(Area::getCellCount).sum();
  }

  public int getPhoneCount() {
    return layout.stream().mapToInt(Area::getTotalPhoneCount).sum();
  }

  /** Returns how many segments of {@code stream} fit before the feeds stop. */
  public int getSegmentCount(StreamSettings stream) {
    return (int)
        Math.max(
            0,
            (durationS - FEED_STOP_MARGIN_S - stream.offsetS() + 1e-9)
                * 1000
                / stream.encoding().segmentMs());
  }

  /**
   * Returns a copy with other settings, as for {@code --set} and the {@code set} event.
   *
   * @param values a JSON value or a bare string by dotted path
   */
  public Scenario withValues(Map<String, String> values) {
    return ScenarioParser.applyValues(this, values);
  }

  /** Returns the generator that is determined by the seed, {@code purpose} and {@code index}. */
  public SplittableRandom createRandom(String purpose, long index) {
    return new SplittableRandom(deriveSeed(purpose, index));
  }

  /** Returns the seed of {@link #createRandom}. */
  public long deriveSeed(String purpose, long index) {
    return mixBits(mixBits(mixBits(seed) + purpose.hashCode()) + index);
  }

  public Venue drawVenue() {
    return Venue.drawVenue(this);
  }

  /** Draws a phone's values. After {@link #withValues}, unchanged ranges give unchanged values. */
  public PhoneProfile drawPhone(int phone) {
    SplittableRandom random = createRandom("phone profile", phone);
    return new PhoneProfile(
        phones.loss().drawValue(random),
        phones.lossBurstMs().drawValue(random),
        phones.downlinkMbps().drawValue(random),
        phones.uplinkMbps().drawValue(random),
        phones.clockOffsetMs().drawValue(random),
        phones.clockDriftPpm().drawValue(random),
        phones.battery().drawValue(random),
        phones.cacheMb().drawValue(random),
        new RadioImpairments(
            phones.bodyLossDb().drawValue(random),
            phones.txBiasDb().drawValue(random),
            phones.rssiBiasDb().drawValue(random),
            phones.sendJitterMs().drawValue(random)));
  }

  /** Returns, for each phone, the index of the stream that it starts on, or -1 if it is idle. */
  public int[] drawInitialStreams() {
    List<Integer> order = shufflePhones(new Random(createRandom("stream audience", 0).nextLong()));
    int[] streamIndexes = new int[order.size()];
    Arrays.fill(streamIndexes, -1);
    double cumulativeShare = 0;
    int assignedCount = 0;
    for (int streamIndex = 0; streamIndex < streams.size(); streamIndex++) {
      cumulativeShare = Math.min(1, cumulativeShare + streams.get(streamIndex).audience());
      while (assignedCount < Math.round(cumulativeShare * order.size())) {
        streamIndexes[order.get(assignedCount++)] = streamIndex;
      }
    }
    return streamIndexes;
  }

  /** Returns the requests for a clip in time order. Some may lie after the end of the run. */
  public List<ClipSettings.Request> drawClipRequests(int clipIndex) {
    ClipSettings clip = clips.get(clipIndex);
    Random random = new Random(createRandom("clip audience", clipIndex).nextLong());
    List<Integer> order = shufflePhones(random);
    List<ClipSettings.Request> requests = new ArrayList<>();
    for (int phone : order.subList(0, (int) Math.round(clip.audience() * order.size()))) {
      double delayS =
          clip.medianDelayS() * StrictMath.exp(CLIP_DELAY_SIGMA * random.nextGaussian());
      requests.add(
          new ClipSettings.Request(phone, clip.atS() + Math.min(delayS, MAX_CLIP_DELAY_S)));
    }
    requests.sort(Comparator.comparingDouble(ClipSettings.Request::atS));
    return List.copyOf(requests);
  }

  private List<Integer> shufflePhones(Random random) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, getPhoneCount()).boxed().toList());
    Collections.shuffle(order, random);
    return order;
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
