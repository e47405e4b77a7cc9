package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.gareplay.emulator.calibrate.Calibration;
import org.gareplay.emulator.calibrate.Calibration.LinkRate;
import org.gareplay.emulator.calibrate.CalibrationConfig;
import org.gareplay.emulator.calibrate.CalibrationNode;
import org.gareplay.protocol.radio.Rate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code calibrate} command. */
@Command(
    name = "calibrate",
    description = "Run saturated senders on the channel model and print link rates as CSV.")
final class CalibrateCommand implements Callable<Integer> {
  private static final int PAYLOAD_BYTES = 1400;

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "POSITIONS_CSV",
      description = "Columns: node, x_m, y_m and role (sender or listener).")
  private Path positionsFile;

  @Option(
      names = "--rate",
      required = true,
      paramLabel = "MBPS",
      description = "The senders' rate: 6, 9, 12, 18, 24, 36, 48 or 54.")
  private int rateMbps;

  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "Overrides seed, duration_s or a radio value, for example radio.busy_dbm=-62.")
  private List<String> assignments = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    CalibrationConfig config = CalibrationConfig.parseAssignments(assignments);
    int maxMbps = config.settings().maxRate().getMbps();
    List<Integer> allowedMbps =
        Arrays.stream(Rate.values()).map(Rate::getMbps).filter(mbps -> mbps <= maxMbps).toList();
    if (!allowedMbps.contains(rateMbps)) {
      throw new IllegalArgumentException(
          "--rate: expected one of " + allowedMbps + ", got " + rateMbps);
    }
    Calibration calibration =
        new Calibration(CalibrationNode.readNodes(positionsFile), config.settings(), config.seed());
    PrintWriter output = spec.commandLine().getOut();
    output.print("sender,receiver,sent_fps,received_fps\n");
    for (LinkRate link :
        calibration.measureLinks(Rate.findAtMost(rateMbps), PAYLOAD_BYTES, config.durationS())) {
      output.print(link.sender() + "," + link.receiver() + ",");
      output.print(roundFps(link.sentFps()) + "," + roundFps(link.receivedFps()) + "\n");
    }
    output.flush();
    return 0;
  }

  private static double roundFps(double fps) {
    return Math.rint(fps * 10) / 10;
  }
}
