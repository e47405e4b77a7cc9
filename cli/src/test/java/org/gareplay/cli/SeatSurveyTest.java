package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gareplay.emulator.plan.SeatBlock;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeatSurveyTest {
  private static final String SEATS =
      """
      stand;tier;x_m;y_m;z_m
      Süd West;Lower;1;-38;1
      Süd West;Lower;2;-38;1
      Süd West;Lower;3;\u221238;1
      North;Lower;1;38;1
      North;Lower;2;38;1
      """;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"sep=;\r\n", "\ufeff\"sep=;\"\n", "Seats\n\n", "\"Survey, 2027\";;\nx_m;\n;;;;\n"})
  void linesAboveTheHeader_areSkipped(String lines) throws IOException {
    assertThat(readSurvey(lines + SEATS).ground()).isEqualTo(readSurvey(SEATS).ground());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Süd West;lower", "SÜD  WEST;Lower", "Su\u0308d\u00a0West;Lower\u00a0"})
  void otherSpellingOfAName_joinsTheMostFrequentOne(String names) throws IOException {
    assertThat(readSurvey(SEATS.replaceFirst("Süd West;Lower", names)).ground().listBlocks())
        .extracting(SeatBlock::stand)
        .containsExactlyInAnyOrder("Süd West, Lower", "North, Lower");
  }

  @ParameterizedTest
  @CsvSource({
    "Total;;9;-38;5, Total",
    "Subtotal;;6;-114;3/Subtotal;;3;76;2, Subtotal",
    ";;9;-38;5, from 5 m",
    "North;Lowr;3;38;1, Lowr"
  })
  void totalOrMisspeltName_isNamedByItsRow(String rows, String expectedName) {
    assertThatThrownBy(() -> readSurvey("Title\n" + SEATS + rows.replace('/', '\n')))
        .hasMessageContainingAll("row 8: no two seats of", expectedName);
  }

  private SeatSurvey readSurvey(String content) throws IOException {
    return SeatSurvey.readFile(Files.writeString(directory.resolve("seats.csv"), content));
  }
}
