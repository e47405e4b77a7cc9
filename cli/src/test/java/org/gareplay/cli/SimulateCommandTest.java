package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gareplay.emulator.report.Report;
import org.gareplay.server.ingest.BuiltInCamera;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulateCommandTest {
  @TempDir private Path outputDirectory;
  private final StringWriter output = new StringWriter();

  @Test
  void validScenario_writesResultsAndDiagnostics() throws IOException {
    assertThat(runCommand("--phone-csv", "--trace=2,4")).isZero();
    assertThat(output.toString()).contains("full_share");
    assertThat(List.of("report.json", "report.html", "history.jsonl"))
        .allSatisfy(name -> assertThat(outputDirectory.resolve(name)).isNotEmptyFile());
    assertThat(Files.readAllLines(outputDirectory.resolve("phones.csv"))).hasSize(11);
    assertThat(Files.readAllLines(outputDirectory.resolve("transmissions.csv")))
        .anyMatch(line -> line.matches("[23]\\d{6},\\d,Data,1,.*,[1-9]"));
  }

  @Test
  void shortVideoFile_isRepeatedWithDistinctHashes() throws IOException {
    Path video = outputDirectory.resolve("video.mp4");
    Files.write(video, BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1).toMp4());
    assertThat(runCommand("--set=streams.0.file=" + video)).isZero();
    assertThat(Report.readFile(outputDirectory).getNumber("full_share")).isEqualTo(1);
    assertThat(Files.readAllLines(outputDirectory.resolve("history.jsonl")))
        .filteredOn(line -> line.contains("\"captured\""))
        .map(line -> line.substring(line.indexOf("\"sha256\"")))
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "--threads=0, --threads",
    "--trace=5, --trace",
    "--set=radio.width_mhz=30, radio.width_mhz",
    "--set=streams.0.file=cluster.json, streams.0.file"
  })
  void badInput_exitsWithCode2AndNamesTheField(String argument, String expectedField) {
    assertThat(runCommand(argument)).isEqualTo(2);
    assertThat(output.toString()).contains(expectedField);
    assertThat(outputDirectory).isEmptyDirectory();
  }

  private int runCommand(String... options) {
    Stream<String> arguments =
        Stream.of(
            "simulate",
            "../scenarios/cluster.json",
            "--out=" + outputDirectory,
            "--set=layout.0.phones=10",
            "--set=duration_s=12",
            "--set=streams.0.mbps=1");
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }
}
