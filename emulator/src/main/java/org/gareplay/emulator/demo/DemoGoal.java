package org.gareplay.emulator.demo;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.ingest.BuiltInCamera;

/**
 * Replays the built-in video's goal to the emulated fans.
 *
 * @param captureStart when all cameras started
 */
record DemoGoal(Emulation emulation, OriginApiClient api, Instant captureStart) {
  private static final int BEFORE_S = 5;
  private static final int AFTER_S = 2;

  /**
   * Publishes the latest goal as a moment, or waits for the first. Returns the number of phones
   * that request it, which is every second one.
   */
  int replayGoal() throws IOException {
    Instant firstGoal = captureStart.plus(BuiltInCamera.GOAL_TIME);
    long loopCount =
        Duration.between(firstGoal.plusSeconds(AFTER_S), Instant.now())
            .dividedBy(BuiltInCamera.LOOP_DURATION);
    Instant goal = firstGoal.plus(BuiltInCamera.LOOP_DURATION.multipliedBy(loopCount));
    Map<String, Object> moment =
        Map.of("at", goal.toString(), "before_s", BEFORE_S, "after_s", AFTER_S, "title", "Goal");
    String clipName = api.sendRequest("POST", "moments", moment).required("name").asText();
    // The last phone belongs to the fan page.
    int lastPhone = emulation.getSnapshot().seats().size() - 1;
    return emulation.requestClip(clipName, phone -> phone % 2 == 0 && phone != lastPhone);
  }
}
