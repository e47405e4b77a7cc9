package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CalibrateCommandTest {
  private static final String HEADER = "node,x_m,y_m,role\n";

  @TempDir private Path directory;
  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();

  @Test
  void printsLinkRatesForSpreadsheetExport() throws IOException {
    String positions =
        "\uFEFFnode,x_m,y_m,role\r\n7,0,0,\"sender\"\r\n3, 10, 0, listener\r\n4,60,0,listener\r\n\r\n";

    assertThat(runCommand(positions, "--rate 24")).isZero();
    assertThat(output.toString())
        .matches(
            "sender,receiver,sent_fps,received_fps\n7,3,166.\\..,166.\\..\n7,4,166.\\..,0\\.0\n");
  }

  @Test
  void appliesRadioOverrides() throws IOException {
    String positions = HEADER + "0,0,0,sender\n1,60,0,listener\n";

    assertThat(runCommand(positions, "--rate 24 --set radio.path_loss_exponent=2")).isZero();
    assertThat(output.toString()).containsPattern("0,1,166.\\..,166");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0,0,0,sender     | --rate 25                       | --rate: expected one of
          0,0,0,sender     | --rate 24 --set tower.sectors=2 | tower.sectors
          0,0,0,sender     | --rate 24 --set radio.busy=1    | radio.busy
          0,NaN,0,sender   | --rate 24                       | row 1: x_m
          0,0,0,head       | --rate 24                       | row 1: role
          0,0,0            | --rate 24                       | role: missing
          0,0,0,sender,1,2 | --rate 24                       | invalid CSV
          0,0,0,listener   | --rate 24                       | no row has the role sender
          """)
  void rejectsBadInput(String row, String options, String expectedMessage) throws IOException {
    assertThat(runCommand(HEADER + row, options)).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(expectedMessage).hasLineCount(1);
    assertThat(output.toString()).isEmpty();
  }

  private int runCommand(String positions, String options) throws IOException {
    Path file = Files.writeString(directory.resolve("positions.csv"), positions);
    return Main.createCommandLine()
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(errorOutput))
        .execute(
            Stream.concat(Stream.of("calibrate", file.toString()), Stream.of(options.split(" ")))
                .toArray(String[]::new));
  }
}
