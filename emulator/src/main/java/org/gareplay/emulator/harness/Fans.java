package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.emulator.scenario.Scenario;

/** The audience: assigns each phone's initial stream and schedules its clip requests. */
final class Fans {
  private final List<Fan> fans = new ArrayList<>();

  Fans(RunContext context, Map<String, SimulatedCamera> cameras) {
    Scenario scenario = context.scenario;
    int[] streamIndexes = scenario.drawInitialStreams();
    for (PhoneState phone : context.phones) {
      int streamIndex = streamIndexes[phone.index];
      fans.add(
          new Fan(
              context,
              cameras,
              phone,
              streamIndex < 0 ? null : scenario.streams().get(streamIndex).name()));
    }
    for (int clipIndex = 0; clipIndex < scenario.clips().size(); clipIndex++) {
      ClipSettings clip = scenario.clips().get(clipIndex);
      for (ClipSettings.Request request : scenario.drawClipRequests(clipIndex)) {
        Fan fan = fans.get(request.phone());
        context.scheduler.scheduleTask(
            Scheduler.toMicroseconds(request.atS()), () -> fan.requestClip(clip));
      }
    }
  }

  Fan getFan(int phone) {
    return fans.get(phone);
  }
}
