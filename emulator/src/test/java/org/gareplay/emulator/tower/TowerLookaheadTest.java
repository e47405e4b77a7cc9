package org.gareplay.emulator.tower;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.OutageSettings;
import org.gareplay.emulator.scenario.Range;
import org.gareplay.emulator.scenario.TowerSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a tower whose model lags with one whose model runs each call at once. */
class TowerLookaheadTest {
  private static final int PHONE_COUNT = 60;
  private static final long WINDOW_US = 500;
  private static final long DURATION_US = 30_000_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void batches_changeNoResult(long seed) {
    AtomicInteger batchCount = new AtomicInteger();
    Executor executor =
        job -> {
          batchCount.incrementAndGet();
          ForkJoinPool.commonPool().execute(job);
        };
    Tower lagging = createTower(executor);

    List<String> actual = runTraffic(lagging, seed, /* synchronizesEachCall= */ false);

    List<String> expected =
        runTraffic(createTower(Runnable::run), seed, /* synchronizesEachCall= */ true);
    assertThat(actual).hasSizeGreaterThan(10_000).isEqualTo(expected);
    assertThat(batchCount).hasValueGreaterThan(100);
    assertThat(lagging.getTotals().collapseCount()).isPositive();
  }

  private static TowerSettings createSettings(double minDelayMs) {
    return new TowerSettings(2, 1, 20, 12, new Range(minDelayMs, 60), OutageSettings.NONE);
  }

  private static Tower createTower(Executor executor) {
    int[] sectors = IntStream.range(0, PHONE_COUNT).map(phone -> phone % 2).toArray();
    Tower tower = new Tower(createSettings(30), sectors, 1, executor);
    IntStream.range(0, PHONE_COUNT).forEach(phone -> tower.setPhoneRates(0, phone, 8, 2));
    return tower;
  }

  private static List<String> runTraffic(Tower tower, long seed, boolean synchronizesEachCall) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> results = new ArrayList<>();
    TowerListener listener =
        new TowerListener() {
          @Override
          public void onDownlinkMessage(long arrivalUs, int edgeId, int phone, byte[] message) {
            results.add("down " + List.of(arrivalUs, edgeId, phone, message.length));
          }

          @Override
          public void onUplinkMessage(long arrivalUs, int phone, int edgeId, byte[] message) {
            results.add("up " + List.of(arrivalUs, edgeId, phone, message.length));
          }
        };
    Runnable synchronize =
        () -> {
          if (synchronizesEachCall) {
            tower.getDownloadUs(0);
          }
        };
    for (long nowUs = 0; nowUs < DURATION_US; nowUs += WINDOW_US) {
      tower.advanceTo(nowUs);
      synchronize.run();
      tower.deliverMessages(nowUs + WINDOW_US, listener);
      applyRandomCall(tower, nowUs + random.nextLong(WINDOW_US), random);
      synchronize.run();
      results.add("reachable " + tower.isReachable(random.nextInt(PHONE_COUNT)));
    }
    results.add(tower.getTotals().toString());
    return results;
  }

  /** Video goes to ever more phones, so the sectors approach their limit and then exceed it. */
  private static void applyRandomCall(Tower tower, long nowUs, SplittableRandom random) {
    int phone = random.nextInt(PHONE_COUNT);
    int edgeId = random.nextInt(2);
    byte[] message = new byte[random.nextInt(1, 2000)];
    int draw = random.nextInt(5000);
    if (draw == 0) {
      tower.setSettings(nowUs, createSettings(10 * random.nextInt(5)));
    } else if (draw < 3) {
      tower.setEdgeConnected(edgeId, random.nextInt(8) > 0);
    } else if (draw < 20) {
      tower.setConnected(nowUs, phone, random.nextInt(8) > 0);
    } else if (draw < 40) {
      tower.setPhoneRates(nowUs, phone, random.nextInt(10), 2);
    } else if (draw < 45) {
      tower.startStall(nowUs, phone, nowUs + random.nextLong(200_000));
    } else if (draw < 500) {
      tower.endStall(nowUs, phone);
    } else if (draw < 2500) {
      tower.sendUplink(nowUs, phone, edgeId, message);
    } else {
      boolean isVideo = phone < PHONE_COUNT * nowUs / DURATION_US;
      tower.sendDownlink(nowUs, edgeId, phone, message, isVideo);
    }
  }
}
