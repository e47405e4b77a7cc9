package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.api.SeatQuery;
import org.gareplay.server.api.SeatView;
import org.gareplay.server.origin.state.SeatIndex;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Issues and revokes random lists. Few values per column make near misses frequent. */
class SeatListPropertyTest {
  private static final int BLOCK_COUNT = 4;
  private static final int SEAT_COUNT = 24;
  private static final List<String> OPTIONAL_COLUMNS =
      List.of("stand", "tier", "section", "block", "row");
  private static final Map<String, List<String>> VALUES_BY_COLUMN =
      Map.of(
          "stand", List.of("King\u2019s End", "S\u00fcd \u2013 Ost", "North, old"),
          "tier", List.of("Lower", "Upper"),
          "section", List.of("1", "2", "Main"),
          "block", List.of("0", "1", "2", "3"),
          "row", List.of("A", "7"),
          "seat", List.of("11", "12", "13"));

  @TempDir Path directory;
  private Random random;
  private final SeatIndex index = new SeatIndex();

  /** Bits 0 to 4 select the columns, and bit 5 adds those of {@code plan}. */
  static IntStream listSeeds() {
    return IntStream.range(0, 4 * 64).filter(seed -> (seed & 0b101000) != 0);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldRevokeOnlyASeatThatHasEveryStatedPart(int seed) throws IOException {
    random = new Random(seed);
    boolean planned = (seed & 32) != 0;
    List<String> columns = new ArrayList<>(List.of("seat"));
    IntStream.range(0, 5)
        .filter(bit -> (seed >> bit & 1) != 0)
        .forEach(bit -> columns.add(OPTIONAL_COLUMNS.get(bit)));
    Map<Seat, Map<String, String>> linesBySeat = new LinkedHashMap<>();
    for (int count = 0; count < SEAT_COUNT; count++) {
      Map<String, String> line = drawLine(columns);
      Seat seat =
          planned
              ? new Seat(count % BLOCK_COUNT, 0, 100 + count)
              : new Seat(
                  Integer.parseInt(line.get("block")),
                  Seat.parseRow(line.getOrDefault("row", "")),
                  Integer.parseInt(line.get("seat")));
      if (planned) {
        line.put("venue_block", String.valueOf(seat.block()));
        line.put("venue_seat", String.valueOf(seat.number()));
      }
      linesBySeat.putIfAbsent(seat, line);
    }
    List<Map<String, String>> lines = List.copyOf(linesBySeat.values());
    SeatList.readFile(saveList(lines), BLOCK_COUNT).listIssuedSeats().forEach(index::addSeat);

    assertThat(resolveList(lines))
        .containsExactlyElementsOf(
            linesBySeat.keySet().stream()
                .map(seat -> new SeatQuery.Result(Set.of(seat), false))
                .toList());
    for (int count = 0; count < 20; count++) {
      Map<String, String> request =
          drawLine(
              columns.stream()
                  .filter(name -> name.matches("row|seat") || random.nextInt(3) > 0)
                  .toList());
      SeatQuery.Result result = resolveList(List.of(request)).get(0);
      List<Seat> matches =
          linesBySeat.keySet().stream()
              .filter(seat -> linesBySeat.get(seat).entrySet().containsAll(request.entrySet()))
              .toList();
      if (result.isUnique()) {
        assertThat(result.seats()).as("%s", request).containsExactlyElementsOf(matches);
      } else if (request.size() == columns.size()) {
        assertThat(matches.size()).as("%s", request).isNotEqualTo(1);
      }
    }
  }

  private Map<String, String> drawLine(List<String> columns) {
    Map<String, String> line = new HashMap<>();
    columns.forEach(column -> line.put(column, drawElement(VALUES_BY_COLUMN.get(column))));
    return line;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private List<SeatQuery.Result> resolveList(List<Map<String, String>> lines) throws IOException {
    return Spreadsheet.readFile(
            saveList(lines),
            SeatList.SEAT_COLUMN_PATTERN,
            sheet -> SeatList.parseRevokedSeats(sheet, BLOCK_COUNT))
        .stream()
        .map(fields -> new SeatView(new HashMap<>(fields)).parseQuery(BLOCK_COUNT))
        .map(query -> query.resolveSeat(List.of(query.lookUpSeats(index))))
        .toList();
  }

  /** Draws an encoding, a delimiter, a line end, a column order, letter case and padding. */
  private Path saveList(List<Map<String, String>> lines) throws IOException {
    List<String> columns = new ArrayList<>(lines.get(0).keySet().stream().sorted().toList());
    Collections.shuffle(columns, random);
    String delimiter = drawElement(List.of(",", ";", "\t"));
    String lineEnd = drawElement(List.of("\n", "\r\n", "\r", "\n\n"));
    String padding = drawElement(List.of("", " "));
    List<List<String>> rows = new ArrayList<>(List.of(columns));
    lines.forEach(line -> rows.add(columns.stream().map(line::get).toList()));
    String text =
        rows.stream()
            .map(
                cells ->
                    cells.stream()
                        .map(cell -> '"' + cell + padding + '"')
                        .collect(Collectors.joining(delimiter, "", lineEnd)))
            .collect(Collectors.joining());
    Charset charset = Charset.forName(drawElement(List.of("UTF-8", "windows-1252", "UTF-16LE")));
    boolean hasMark =
        charset.name().equals("UTF-16LE")
            || (charset.name().equals("UTF-8") && random.nextBoolean());
    return Files.writeString(
        directory.resolve("list.csv"),
        (hasMark ? "\ufeff" : "") + (random.nextBoolean() ? text : text.toUpperCase(Locale.ROOT)),
        charset);
  }
}
