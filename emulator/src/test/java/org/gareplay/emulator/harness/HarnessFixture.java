package org.gareplay.emulator.harness;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Measurements;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SignedRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A harness with a {@link RecordingDriver}: 20 s, two 10 m cells of ten phones each. */
abstract class HarnessFixture {
  private static final String SCENARIO_JSON =
      """
      {"duration_s": 20, "streams": [{"name": "live", "mbps": 0.4}], "layout": [
        {"shape": "grid", "columns": 2, "rows": 1, "width_m": 10, "height_m": 10, "phones": 10}]}
      """;

  @TempDir Path outputDirectory;
  final RecordingDriver driver = new RecordingDriver();
  Harness harness;
  private final Map<Integer, Integer> symbolBytesByHead = new TreeMap<>();
  private long nextFrameUs;

  @AfterEach
  void closeHarness() throws IOException {
    if (harness != null) {
      harness.close();
    }
  }

  /** Starts a run and forgets the initial starts. Single quotes stand for double quotes. */
  void startRun(String eventsJson, String... assignments) throws IOException {
    List<String> overrides =
        Stream.concat(Stream.of("events=[" + eventsJson + "]"), Stream.of(assignments))
            .map(text -> text.replace('\'', '"'))
            .toList();
    Scenario scenario = ScenarioParser.parseJson(SCENARIO_JSON, outputDirectory, overrides);
    harness =
        new Harness(
            scenario,
            driver,
            new Harness.Options(outputDirectory, "11".repeat(32), "22".repeat(32), 0, 100));
    harness.advanceTo(0);
    driver.lifecycleCalls.clear();
  }

  /** Advances the harness. Meanwhile each sending head transmits a frame every 10 ms. */
  void advanceTo(double timeS) {
    long endUs = Scheduler.toMicroseconds(timeS);
    for (; nextFrameUs <= endUs; nextFrameUs += 10_000) {
      harness.advanceTo(nextFrameUs);
      symbolBytesByHead.forEach(
          (phone, symbolBytes) -> reportFrame(nextFrameUs, phone, symbolBytes));
    }
    harness.advanceTo(endUs);
  }

  /** Makes a phone a head that transmits steadily from {@code timeS} on. */
  void transmitAsHead(double timeS, int phone, int symbolBytes) {
    advanceTo(timeS);
    driver.heads.add(phone);
    transmitHeadFrames(timeS, phone, symbolBytes);
  }

  void startAppointedHead(double timeS, int phone, int symbolBytes) {
    advanceTo(timeS);
    harness.onHeadAppointed(phone);
    transmitAsHead(timeS, phone, symbolBytes);
  }

  void transmitHeadFrames(double timeS, int phone, int symbolBytes) {
    transmitHeadFrame(timeS, phone, symbolBytes);
    symbolBytesByHead.put(phone, symbolBytes);
  }

  void stopTransmitting(double timeS, int phone) {
    advanceTo(timeS);
    symbolBytesByHead.remove(phone);
  }

  void transmitHeadFrame(double timeS, int phone, int symbolBytes) {
    advanceTo(timeS);
    reportFrame(Scheduler.toMicroseconds(timeS), phone, symbolBytes);
  }

  private void reportFrame(long timeUs, int phone, int symbolBytes) {
    byte[] bytes =
        new Frame(
                phone, 0, true, 15, 0, new FrameBody.Data(1, new byte[symbolBytes], 0, symbolBytes))
            .toBytes();
    harness.onTransmit(
        phone, timeUs, new org.gareplay.emulator.channel.Frame(bytes, 0, Rate.MBPS_24, 15));
  }

  void publishRecord(double timeS, RecordBody body) {
    harness.onPublished(
        Scheduler.toMicroseconds(timeS), SignedRecord.signRecord(body, 1, 0, new byte[32]));
  }

  Report finishRun() throws IOException {
    advanceTo(harness.getEndUs() / 1e6);
    return harness.finishRun(new Measurements.Run("test", 20, 1), List.of(), Map.of());
  }

  <T extends HistoryEvent> List<T> readEvents(Class<T> type) throws IOException {
    return Histories.readEvents(outputDirectory, type);
  }
}
