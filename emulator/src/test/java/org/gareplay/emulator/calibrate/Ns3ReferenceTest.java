package org.gareplay.emulator.calibrate;

import static java.lang.Double.parseDouble;
import static java.lang.Integer.parseInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.emulator.calibrate.Calibration.LinkRate;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Compares the channel with ns-3.37 and writes the errors to {@code target/ns3-comparison.csv}. The
 * system property {@code ns3.directory} replaces the excerpt in the test resources by a complete
 * reference directory.
 */
class Ns3ReferenceTest {
  private static final Path REFERENCE_DIRECTORY =
      Path.of(System.getProperty("ns3.directory", "src/test/resources/ns3"));
  private static final ChannelSettings NS3_SETTINGS =
      CalibrationConfig.parseAssignments(List.of()).settings();
  private static final int FEEDBACK_RUN_COUNT = 12;
  private static final int REPORT_PERIOD_US = 50_000;
  private static final List<String> comparisonLines = new ArrayList<>(List.of("metric,case,error"));

  @AfterAll
  static void writeComparison() throws IOException {
    Files.write(Path.of("target/ns3-comparison.csv"), comparisonLines);
  }

  @TestFactory
  Stream<DynamicTest> matchesSaturationThroughputAndLoss() throws IOException {
    return readRows("saturation.csv").stream()
        .map(row -> dynamicTest(row.toString(), () -> checkSaturation(row)));
  }

  @TestFactory
  Stream<DynamicTest> matchesGoodputUnderPeriodicFeedback() throws IOException {
    return readRows("feedback.csv").stream()
        .map(row -> dynamicTest(row.toString(), () -> checkFeedback(row)));
  }

  @TestFactory
  Stream<DynamicTest> matchesLinkRatesWithEnergyDetectionAtMinus82Dbm() throws IOException {
    return createSpatialTests("spatial.csv", NS3_SETTINGS);
  }

  @TestFactory
  Stream<DynamicTest> matchesLinkRatesWithEnergyDetectionAtMinus62Dbm() throws IOException {
    return createSpatialTests(
        "spatial_ed62.csv",
        CalibrationConfig.parseAssignments(List.of("radio.busy_dbm=-62")).settings());
  }

  private static void checkSaturation(Map<String, String> row) {
    int senderCount = parseInt(row.get("senders"));
    List<LinkRate> links =
        new Calibration(createColocatedNodes(senderCount, 1), NS3_SETTINGS, 1)
                .measureLinks(
                    Rate.findAtMost(parseInt(row.get("rate_mbps"))),
                    parseInt(row.get("payload_bytes")),
                    parseDouble(row.get("duration_s")))
                .stream()
                .filter(link -> link.receiver() == senderCount)
                .toList();
    double sentFps = links.stream().mapToDouble(LinkRate::sentFps).sum();
    double loss = 1 - links.stream().mapToDouble(LinkRate::receivedFps).sum() / sentFps;
    double expectedFps = parseDouble(row.get("sent_fps"));
    double expectedLoss = parseDouble(row.get("loss"));
    String name = row.get("rate_mbps") + "/" + row.get("payload_bytes") + "/" + senderCount;
    recordError("saturation sent_fps", name, sentFps / expectedFps - 1);
    recordError("saturation loss", name, loss - expectedLoss);

    assertThat(sentFps).isCloseTo(expectedFps, withinPercentage(3));
    assertThat(loss).isCloseTo(expectedLoss, within(0.02));
  }

  /** Node 0 sends video, node 1 only listens, and nodes 2 to 101 send reports. */
  private static void checkFeedback(Map<String, String> row) {
    String reports = row.get("reports");
    Rate rate = Rate.findAtMost(parseInt(row.get("video_rate_mbps")));
    double goodputMbps = 0;
    for (int seed = 1; seed <= FEEDBACK_RUN_COUNT; seed++) {
      Calibration calibration = new Calibration(createColocatedNodes(1, 101), NS3_SETTINGS, seed);
      SplittableRandom random = new SplittableRandom(seed);
      for (int node = 2; node < 102 && !reports.equals("none"); node++) {
        int phaseUs = reports.equals("random") ? random.nextInt(REPORT_PERIOD_US) : 0;
        calibration.addPeriodicSource(
            node, Calibration.createFrame(Rate.MBPS_6, 50), phaseUs, REPORT_PERIOD_US);
      }
      double receivedFps = calibration.measureLinks(rate, 1400, 1).get(0).receivedFps();
      goodputMbps += receivedFps * 1400 * 8 / 1e6 / FEEDBACK_RUN_COUNT;
    }
    double expectedMbps = parseDouble(row.get("video_goodput_mbps"));
    recordError("feedback goodput", rate.getMbps() + "/" + reports, goodputMbps / expectedMbps - 1);

    assertThat(goodputMbps).isCloseTo(expectedMbps, withinPercentage(5));
  }

  private static Stream<DynamicTest> createSpatialTests(String fileName, ChannelSettings settings)
      throws IOException {
    Map<String, List<Map<String, String>>> rowsByCase =
        readRows(fileName).stream()
            .collect(
                groupingBy(
                    row -> row.get("geometry") + "/" + row.get("rate_mbps"),
                    LinkedHashMap::new,
                    toList()));
    return DynamicTest.stream(
        rowsByCase.entrySet().stream(),
        Map.Entry::getKey,
        entry -> {
          double error = computeSpatialError(entry.getValue(), settings);
          recordError(fileName, entry.getKey(), error);
          assertThat(error).as(entry.getKey()).isLessThanOrEqualTo(0.15);
        });
  }

  /**
   * Returns the summed absolute error of {@code received_fps} over its sum. A link without a row
   * receives nothing. The divisor is at least 1 frame/s, because some reference sums are zero.
   */
  private static double computeSpatialError(
      List<Map<String, String>> rows, ChannelSettings settings) throws IOException {
    Map<String, Double> expectedFpsByLink = new HashMap<>();
    for (Map<String, String> row : rows) {
      expectedFpsByLink.put(
          row.get("sender") + ">" + row.get("receiver"), parseDouble(row.get("received_fps")));
    }
    Path positions =
        REFERENCE_DIRECTORY.resolve("positions_" + rows.get(0).get("geometry") + ".csv");
    Rate rate = Rate.findAtMost(parseInt(rows.get(0).get("rate_mbps")));
    Calibration calibration = new Calibration(CalibrationNode.readNodes(positions), settings, 1);
    double errorSum = 0;
    double expectedSum = 0;
    for (LinkRate link : calibration.measureLinks(rate, 1400, 9)) {
      double expectedFps =
          expectedFpsByLink.getOrDefault(link.sender() + ">" + link.receiver(), 0.0);
      errorSum += Math.abs(link.receivedFps() - expectedFps);
      expectedSum += expectedFps;
    }
    return errorSum / Math.max(1, expectedSum);
  }

  private static List<CalibrationNode> createColocatedNodes(int senderCount, int listenerCount) {
    return IntStream.range(0, senderCount + listenerCount)
        .mapToObj(node -> new CalibrationNode(node, 0, 0, node < senderCount))
        .toList();
  }

  private static List<Map<String, String>> readRows(String fileName) throws IOException {
    List<Map<String, String>> rows = CsvFiles.readRows(REFERENCE_DIRECTORY.resolve(fileName));
    assertThat(rows).isNotEmpty();
    return rows;
  }

  private static synchronized void recordError(String metric, String name, double error) {
    comparisonLines.add(String.format(Locale.ROOT, "%s,%s,%.4f", metric, name, error));
  }
}
