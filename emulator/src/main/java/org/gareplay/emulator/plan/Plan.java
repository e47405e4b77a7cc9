package org.gareplay.emulator.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.gareplay.emulator.json.JsonField;
import org.jspecify.annotations.Nullable;

/**
 * The results of all simulated widths, and their conclusions.
 *
 * @param marginalRuns the runs that meet the target on only some seeds, with the number of those
 * @param towerResults the runs of the tower search
 * @param comparedResult null if there is no compared radio, or no time for it
 * @param fullTimeLimitMin the time limit with which every run would include every seat
 */
public record Plan(
    Ground ground,
    Planner.Options options,
    int durationS,
    int seedCount,
    Map<Run, Long> marginalRuns,
    List<WidthResult> results,
    TowerSearch.Result tower,
    List<WidthResult> towerResults,
    @Nullable WidthResult comparedResult,
    int fullTimeLimitMin) {
  public static final String PAGE_FILE_NAME = "plan.html";

  /** A run whose figures are reported. */
  record Column(PlannedRadio radio, WidthResult result) {}

  /** Returns the width of the venue file: the one that the tower capacity was found for, if any. */
  public WidthResult getSelectedResult() {
    return results.stream()
        .filter(result -> tower.sufficientMbps() > 0 && result.run().widthMhz() == tower.widthMhz())
        .findFirst()
        .orElseGet(() -> WidthResult.selectResult(results, options.targetMbps()));
  }

  public boolean meetsTarget() {
    return getSelectedResult().meetsTarget(options.targetMbps());
  }

  /** Returns one line per column under its radio and tower, the assumptions and the conclusions. */
  public String formatSummary() {
    List<String> lines = new ArrayList<>();
    for (Column column : listColumns()) {
      WidthResult result = column.result();
      String heading =
          "%s, %s Mbit/s per sector:"
              .formatted(column.radio().name(), JsonField.formatNumber(result.run().sectorMbps()));
      if (!lines.contains(heading)) {
        lines.add(heading);
      }
      lines.add(
          String.format(
              Locale.ROOT,
              "%d MHz, %d phones: mean %.2f Mbit/s, worst stand %.2f Mbit/s, motion share %.3f, %s%d violations",
              result.run().widthMhz(),
              countPhones(result),
              result.total().playedMbps(),
              result.getWorstStandMbps(),
              result.total().motionShare(),
              !ground.isSampled(result.run().sampleSize())
                  ? String.format(Locale.ROOT, "tower peak %.1f Mbit/s, ", result.towerPeakMbps())
                  : "",
              result.violationCount()));
    }
    lines.addAll(listAssumptions());
    lines.addAll(listConclusions());
    return String.join("\n", lines);
  }

  /** Returns the reported widths, the run with the recommended tower, and the compared radio. */
  List<Column> listColumns() {
    List<Column> columns = new ArrayList<>();
    listReportedResults().forEach(result -> columns.add(new Column(options.radio(), result)));
    towerResults.stream()
        .filter(result -> result.run().widthMhz() == tower.widthMhz())
        .filter(result -> result.run().sectorMbps() == getRecommendedSectorMbps())
        .forEach(result -> columns.add(new Column(options.radio(), result)));
    if (options.comparedRadio() != null && comparedResult != null) {
      columns.add(new Column(options.comparedRadio(), comparedResult));
    }
    return columns;
  }

  List<String> listAssumptions() {
    List<String> assumptions = new ArrayList<>();
    listColumns().stream()
        .map(column -> column.radio().describeAssumptions())
        .distinct()
        .forEach(assumptions::add);
    assumptions.add(
        "Every phone has that radio and watches the same camera, at up to %d Mbit/s, without replays."
            .formatted(Planner.MAX_TARGET_MBPS));
    return assumptions;
  }

  private double getRecommendedSectorMbps() {
    return meetsTarget()
        ? Math.min(options.sectorMbps(), tower.sufficientMbps())
        : tower.sufficientMbps();
  }

  private int countPhones(WidthResult result) {
    return ground.countPhones(result.run().sampleSize());
  }

  private boolean isRepresentative(WidthResult result) {
    return ground.isRepresentative(result.run().sampleSize());
  }

  /** A width that was only screened has a verdict, but no figures. */
  private List<WidthResult> listReportedResults() {
    WidthResult selected = getSelectedResult();
    return results.stream()
        .filter(result -> isRepresentative(result) || result.run().equals(selected.run()))
        .toList();
  }

  List<String> listConclusions() {
    List<String> conclusions = new ArrayList<>(List.of(describeChannel()));
    List<WidthResult> reportedResults = listReportedResults();
    options.widthsMhz().stream()
        .filter(
            widthMhz ->
                reportedResults.stream().noneMatch(result -> result.run().widthMhz() == widthMhz))
        .map(this::describeUnreportedWidth)
        .forEach(conclusions::add);
    for (WidthResult result : reportedResults) {
      List<String> misses =
          result.stands().stream()
              .filter(stand -> !stand.mayMeetTarget(options.targetMbps()))
              .map(Plan::describeMiss)
              .toList();
      if (!misses.isEmpty()) {
        conclusions.add(
            "Below the target at %d MHz: %s."
                .formatted(result.run().widthMhz(), String.join("; ", misses)));
      }
    }
    conclusions.add(describeTower());
    marginalRuns.keySet().stream()
        .sorted(Comparator.comparingInt(Run::widthMhz).thenComparingDouble(Run::sectorMbps))
        .map(
            run ->
                "%d MHz with %s Mbit/s per sector meets the target on only %d of %d seeds."
                    .formatted(
                        run.widthMhz(),
                        JsonField.formatNumber(run.sectorMbps()),
                        marginalRuns.get(run),
                        seedCount))
        .forEach(conclusions::add);
    if (options.comparedRadio() != null) {
      conclusions.add(describeComparison(options.comparedRadio()));
    }
    conclusions.add(describeSimulation());
    return conclusions;
  }

  private String describeComparison(PlannedRadio radio) {
    String verdict =
        comparedResult == null
            ? "was not simulated, because of the time limit"
            : describeVerdict(comparedResult) + " the target on one seed";
    return "The conclusions above do not apply to the %s, which %s; --radio android plans for it."
        .formatted(radio.name(), verdict);
  }

  private String describeVerdict(WidthResult result) {
    return result.meetsTarget(options.targetMbps())
        ? "meets"
        : result.mayMeetTarget(options.targetMbps()) ? "is too near" : "misses";
  }

  private String describeUnreportedWidth(int widthMhz) {
    for (WidthResult result : results) {
      if (result.run().widthMhz() == widthMhz) {
        return "%d MHz %s the target in a sample of %d phones, which is too small for figures; --widths %d simulates that width alone."
            .formatted(widthMhz, describeVerdict(result), countPhones(result), widthMhz);
      }
    }
    return "%d MHz was not simulated, because %s the target."
        .formatted(
            widthMhz,
            widthMhz < getSelectedResult().run().widthMhz()
                ? (results.stream()
                        .anyMatch(
                            result ->
                                result.run().widthMhz() > widthMhz
                                    && !result.mayMeetTarget(options.targetMbps()))
                    ? "a wider channel misses"
                    : "a wider channel may miss")
                : "a narrower channel meets");
  }

  /** Rounds down, so that a miss never looks like the target. */
  private static String describeMiss(WidthResult.Stand stand) {
    return String.format(
        Locale.ROOT,
        "%s (%.2f Mbit/s, %.1f %% in motion)",
        stand.name(),
        Math.floor(100 * stand.playedMbps()) / 100,
        Math.floor(1000 * stand.motionShare()) / 10);
  }

  private String describeChannel() {
    String target =
        String.format(
            Locale.ROOT,
            "every stand %s Mbit/s with %.0f %% of segments in motion, with %s Mbit/s per sector",
            JsonField.formatNumber(options.targetMbps()),
            100 * WidthResult.MIN_MOTION_SHARE,
            JsonField.formatNumber(options.sectorMbps()));
    int widthMhz = getSelectedResult().run().widthMhz();
    if (!meetsTarget() && getSelectedResult().mayMeetTarget(options.targetMbps())) {
      return "Channel: the sample cannot decide whether %d MHz gives %s."
          .formatted(widthMhz, target);
    }
    return meetsTarget()
        ? "Channel: %d MHz is the narrowest simulated width that gives %s."
            .formatted(widthMhz, target)
        : "Channel: no simulated width gives %s; %d MHz %s."
            .formatted(
                target,
                widthMhz,
                tower.sufficientMbps() > 0
                    ? "needs only a larger tower"
                    : "has the highest bitrate in the worst stand");
  }

  private String describeTower() {
    if (tower.sufficientMbps() == 0) {
      return tower.complete()
          ? "The channel is the limit, not the tower: %d Mbit/s per sector misses the target too."
              .formatted(tower.insufficientMbps())
          : "Tower: it is not known whether more capacity would help.";
    }
    // A sample that meets the target does not explain why the full ground missed it.
    boolean limiting =
        !meetsTarget()
            && results.stream().noneMatch(result -> result.run().sampleSize() > tower.sampleSize());
    return (!limiting ? "Tower: " : "The tower is the limit, not the channel: ")
        + "%s Mbit/s per sector meets the target at %d MHz"
            .formatted(JsonField.formatNumber(getRecommendedSectorMbps()), tower.widthMhz())
        + (tower.insufficientMbps() == 0 ? "." : ", and " + tower.insufficientMbps() + " does not.")
        + (tower.complete() ? "" : " A smaller capacity may suffice.")
        + (ground.isSampled(tower.sampleSize())
            ? " This holds for a sample of %d phones; a full ground can need more."
                .formatted(ground.countPhones(tower.sampleSize()))
            : "");
  }

  private String describeSampleRange() {
    WidthResult result = getSelectedResult();
    double worstMbps = result.getWorstStandMbps();
    return isRepresentative(result)
        ? ""
        : String.format(
            Locale.ROOT,
            " With every seat, expect %.2f to %.2f Mbit/s in the worst stand; the lower end must meet the target.",
            worstMbps / WidthResult.SAMPLE_ERROR.max(),
            Math.min(Planner.MAX_TARGET_MBPS, worstMbps / WidthResult.SAMPLE_ERROR.min()));
  }

  private String describeSimulation() {
    Run run = getSelectedResult().run();
    return "Simulated %d phones for %d seats at %d MHz, for %d s. Blocks: %d; sectors: %d."
            .formatted(
                countPhones(getSelectedResult()),
                ground.countSeats(),
                run.widthMhz(),
                durationS,
                ground.listBlocks().size(),
                ground.sectors().size())
        + (seedCount == 1
            ? " Each run has one seed, so leave a margin."
            : " Each run must meet the target on " + seedCount + " seeds.")
        + describeSampleRange()
        + (ground.isSampled(run.sampleSize())
            ? " A sample can misjudge the bitrate by a rendition, and which stands freeze."
            : "")
        + (!tower.complete()
                || (tower.sampleSize() > 0 && ground.isSampled(tower.sampleSize()))
                || results.stream().anyMatch(result -> ground.isSampled(result.run().sampleSize()))
            ? " For a complete plan with every seat, use --time-limit-min %d without --sample."
                .formatted(fullTimeLimitMin)
            : "");
  }
}
