package org.gareplay.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.gareplay.server.origin.entry.SeatName;

/**
 * A CSV file's cells, and the dialect and encoding in which a spreadsheet program saved them.
 *
 * @param headerIndex the index of the row that names the columns; titles may precede it
 * @param preamble the byte order mark and the {@code sep=} line, where the file has them
 */
record Spreadsheet(
    List<List<String>> rows, int headerIndex, CSVFormat format, Charset charset, String preamble) {
  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final int MAX_TITLE_ROW_COUNT = 50;
  private static final Pattern PREAMBLE =
      Pattern.compile("\ufeff?(?:\"?sep=([,;|\t])\"?\\R)?", Pattern.CASE_INSENSITIVE);
  private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");

  /** A row below the header, with the number that a spreadsheet program shows. */
  record Row(int number, List<String> columns, List<String> cells) {
    /** Returns the cell without surrounding white space, or "" if it is absent. */
    String getCell(String column) {
      int index = columns.indexOf(column);
      return index >= 0 && index < cells.size() ? cells.get(index).strip() : "";
    }
  }

  /** Converts a file's cells. */
  @FunctionalInterface
  interface Converter<T> {
    T convertSheet(Spreadsheet sheet) throws IOException;
  }

  /**
   * Reads and converts {@code file}, and adds its name to the message of any input error.
   *
   * @param knownColumn a regular expression for the name of a column, which identifies the header
   */
  static <T> T readFile(Path file, String knownColumn, Converter<T> converter) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES || Files.isDirectory(file)) {
      throw new IOException(file + " must be a file of at most " + MAX_FILE_BYTES + " bytes");
    }
    try {
      return converter.convertSheet(parseCsv(Files.readAllBytes(file), knownColumn));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static Spreadsheet parseCsv(byte[] bytes, String knownColumn) throws IOException {
    Charset charset = detectCharset(bytes);
    String text = new String(bytes, charset);
    MatchResult preamble = PREAMBLE.matcher(text).results().findFirst().orElseThrow();
    String content = text.substring(preamble.end());
    CSVFormat format = CSVFormat.RFC4180;
    int headerIndex = -1;
    for (String delimiter : preamble.group(1) == null ? DELIMITERS : List.of(preamble.group(1))) {
      CSVFormat candidate = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get();
      int index = findHeader(content, candidate, knownColumn);
      if (index >= 0) {
        format = candidate;
        headerIndex = index;
        break;
      }
    }
    List<List<String>> rows = new ArrayList<>();
    try (CSVParser parser = CSVParser.parse(content, format)) {
      parser.forEach(record -> rows.add(record.toList()));
    } catch (UncheckedIOException e) {
      throw new IllegalArgumentException("row " + (rows.size() + 1) + ": invalid quoting", e);
    }
    return new Spreadsheet(rows, Math.max(0, headerIndex), format, charset, preamble.group());
  }

  /** ISO 8859-1 maps every byte to itself, so it preserves any other 8-bit code page. */
  private static Charset detectCharset(byte[] bytes) {
    if (bytes.length >= 2 && bytes[0] == (byte) 0xff && bytes[1] == (byte) 0xfe) {
      return StandardCharsets.UTF_16LE;
    }
    return Stream.of(StandardCharsets.UTF_8, SeatName.WINDOWS_1252)
        .filter(charset -> canDecode(bytes, charset))
        .findFirst()
        .orElse(StandardCharsets.ISO_8859_1);
  }

  private static boolean canDecode(byte[] bytes, Charset charset) {
    try {
      charset.newDecoder().decode(ByteBuffer.wrap(bytes));
      return true;
    } catch (CharacterCodingException e) {
      return false;
    }
  }

  /** Returns the index of the first row that has {@code knownColumn} and other cells, or -1. */
  private static int findHeader(String content, CSVFormat format, String knownColumn)
      throws IOException {
    try (CSVParser parser = CSVParser.parse(content, format)) {
      return parser.stream()
          .limit(MAX_TITLE_ROW_COUNT + 1)
          .filter(row -> row.stream().filter(cell -> !cell.isBlank()).count() > 1)
          .filter(row -> row.stream().anyMatch(cell -> normaliseName(cell).matches(knownColumn)))
          .mapToInt(row -> (int) row.getRecordNumber() - 1)
          .findFirst()
          .orElse(-1);
    } catch (UncheckedIOException e) {
      // With the wrong delimiter, a quoted cell is a syntax error.
      return -1;
    }
  }

  /** Returns one spelling for names that differ only in case, spacing or Unicode composition. */
  static String normaliseName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC)
        .strip()
        .replaceAll("\\s+", " ")
        .toLowerCase(Locale.ROOT);
  }

  List<String> listColumnNames() {
    return rows.isEmpty()
        ? List.of()
        : rows.get(headerIndex).stream().map(Spreadsheet::normaliseName).toList();
  }

  boolean hasColumn(String name) {
    return listColumnNames().contains(name);
  }

  /** Rejects a header with a missing or repeated known column, or with one of {@code added}. */
  void checkColumns(List<String> required, List<String> optional, List<String> added) {
    List<String> columns = listColumnNames();
    String prefix = "row " + (headerIndex + 1) + ": ";
    checkInput(
        columns.containsAll(required),
        prefix + "expected the columns " + String.join(" and ", required));
    for (String name : added) {
      checkInput(!columns.contains(name), prefix + "a column " + name + " exists already");
    }
    for (String name : Stream.concat(required.stream(), optional.stream()).toList()) {
      checkInput(
          Collections.frequency(columns, name) <= 1,
          prefix + "column " + name + " occurs more than once");
    }
  }

  /**
   * Rejects a title that is a data row, as after sorting the header with the rows.
   *
   * @param parser throws {@link IllegalArgumentException} unless its row is valid data
   */
  void checkTitles(Function<Row, ?> parser) {
    for (int index = 0; index < headerIndex; index++) {
      try {
        var unused = parser.apply(new Row(index + 1, listColumnNames(), rows.get(index)));
      } catch (IllegalArgumentException notData) {
        continue;
      }
      throw new IllegalArgumentException(
          "row %d: data precedes the column names in row %d".formatted(index + 1, headerIndex + 1));
    }
  }

  /** Visits the rows that are not blank, and adds the row number to the message of an error. */
  void forEachRow(Consumer<Row> visitor) {
    List<Row> dataRows = listDataRows();
    checkInput(!dataRows.isEmpty(), "the file has no seats");
    for (Row row : dataRows) {
      try {
        checkInput(
            row.cells.stream().skip(row.columns.size()).allMatch(String::isBlank),
            row.cells.size() + " cells, but the header has " + row.columns.size());
        visitor.accept(row);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("row " + row.number + ": " + e.getMessage(), e);
      }
    }
  }

  /**
   * Encodes this file without its titles and blank rows, and with {@code addedCells} after the
   * others. An added column replaces one of the same name.
   */
  byte[] formatWithColumns(List<String> addedColumns, List<List<String>> addedCells)
      throws IOException {
    List<String> columns = listColumnNames();
    int[] keptIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> !addedColumns.contains(columns.get(index)))
            .toArray();
    StringBuilder text = new StringBuilder(preamble);
    try (CSVPrinter printer = new CSVPrinter(text, format)) {
      printer.printRecord(joinCells(rows.get(headerIndex), keptIndexes, addedColumns));
      List<Row> dataRows = listDataRows();
      for (int index = 0; index < dataRows.size(); index++) {
        printer.printRecord(
            joinCells(dataRows.get(index).cells, keptIndexes, addedCells.get(index)));
      }
    }
    return text.toString().getBytes(charset);
  }

  /** Returns the start of a cell for an error message. */
  static String quoteCell(String text) {
    return "\"%.40s\"".formatted(text.replaceAll("\\p{Cntrl}", " "));
  }

  static void checkInput(boolean valid, String message) {
    if (!valid) {
      throw new IllegalArgumentException(message);
    }
  }

  private List<Row> listDataRows() {
    List<String> columns = listColumnNames();
    return IntStream.range(headerIndex + 1, rows.size())
        .mapToObj(index -> new Row(index + 1, columns, rows.get(index)))
        .filter(row -> !row.cells.stream().allMatch(String::isBlank))
        .toList();
  }

  private static List<String> joinCells(
      List<String> cells, int[] keptIndexes, List<String> addedCells) {
    List<String> row = new ArrayList<>();
    for (int index : keptIndexes) {
      row.add(index < cells.size() ? cells.get(index) : "");
    }
    row.addAll(addedCells);
    return row;
  }
}
