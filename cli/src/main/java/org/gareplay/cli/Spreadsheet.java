package org.gareplay.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;

/** A CSV file's cells, and the dialect and encoding in which a spreadsheet program saved them. */
record Spreadsheet(List<List<String>> rows, CSVFormat format, Charset charset, boolean hasBom) {
  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final String BOM = "\ufeff";
  private static final List<String> DELIMITERS = List.of(",", ";", "\t");

  /** A row below the header. The header is row number 1. */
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

  /** Reads and converts {@code file}, and adds its name to the message of any input error. */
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

  /** The delimiter is the one with which the first row has the cell {@code knownColumn}. */
  private static Spreadsheet parseCsv(byte[] bytes, String knownColumn) throws IOException {
    Charset charset = detectCharset(bytes);
    String text = new String(bytes, charset);
    boolean hasBom = text.startsWith(BOM);
    String content = text.substring(hasBom ? 1 : 0);
    CSVFormat format = detectFormat(content, knownColumn);
    List<List<String>> rows = new ArrayList<>();
    try (CSVParser parser = CSVParser.parse(content, format)) {
      parser.forEach(record -> rows.add(record.toList()));
    } catch (UncheckedIOException e) {
      throw new IllegalArgumentException("row " + (rows.size() + 1) + ": invalid quoting", e);
    }
    return new Spreadsheet(rows, format, charset, hasBom);
  }

  /** ISO 8859-1 maps every byte to itself, so it preserves any 8-bit code page. */
  private static Charset detectCharset(byte[] bytes) {
    if (bytes.length >= 2 && bytes[0] == (byte) 0xff && bytes[1] == (byte) 0xfe) {
      return StandardCharsets.UTF_16LE;
    }
    try {
      StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      return StandardCharsets.UTF_8;
    } catch (CharacterCodingException e) {
      return StandardCharsets.ISO_8859_1;
    }
  }

  private static CSVFormat detectFormat(String content, String knownColumn) throws IOException {
    for (String delimiter : DELIMITERS) {
      CSVFormat format = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get();
      try (CSVParser parser = CSVParser.parse(content, format)) {
        if (parser.stream()
            .limit(1)
            .flatMap(CSVRecord::stream)
            .map(Spreadsheet::normaliseName)
            .anyMatch(knownColumn::equals)) {
          return format;
        }
      } catch (UncheckedIOException ignored) {
        // With the wrong delimiter, a quoted cell is a syntax error.
      }
    }
    return CSVFormat.RFC4180;
  }

  private static String normaliseName(String name) {
    return name.strip().toLowerCase(Locale.ROOT);
  }

  /** Returns the first row's cells in lower case, without surrounding white space. */
  private List<String> listColumnNames() {
    return rows.stream().limit(1).flatMap(List::stream).map(Spreadsheet::normaliseName).toList();
  }

  /** Rejects a header with a missing or repeated known column, or with one of {@code added}. */
  void checkColumns(List<String> required, List<String> optional, List<String> added) {
    List<String> columns = listColumnNames();
    checkInput(
        columns.containsAll(required),
        "row 1: expected the columns " + String.join(" and ", required));
    for (String name : added) {
      checkInput(!columns.contains(name), "row 1: a column " + name + " exists already");
    }
    for (String name : Stream.concat(required.stream(), optional.stream()).toList()) {
      checkInput(
          Collections.frequency(columns, name) <= 1,
          "row 1: column " + name + " occurs more than once");
    }
  }

  /** Visits the rows that are not blank, and adds the row number to the message of an error. */
  void forEachRow(Consumer<Row> visitor) {
    List<Row> dataRows = listDataRows();
    checkInput(!dataRows.isEmpty(), "the file has no seats");
    for (Row row : dataRows) {
      try {
        checkInput(
            row.cells.size() <= row.columns.size(),
            row.cells.size() + " cells, but the header has " + row.columns.size());
        visitor.accept(row);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("row " + row.number + ": " + e.getMessage(), e);
      }
    }
  }

  /** Encodes this file without its blank rows, and with {@code addedCells} after the others. */
  byte[] formatWithColumns(List<String> addedColumns, List<List<String>> addedCells)
      throws IOException {
    StringBuilder text = new StringBuilder(hasBom ? BOM : "");
    try (CSVPrinter printer = new CSVPrinter(text, format)) {
      printer.printRecord(appendCells(rows.get(0), addedColumns));
      List<Row> dataRows = listDataRows();
      for (int index = 0; index < dataRows.size(); index++) {
        printer.printRecord(appendCells(dataRows.get(index).cells, addedCells.get(index)));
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
    return IntStream.range(1, rows.size())
        .mapToObj(index -> new Row(index + 1, columns, rows.get(index)))
        .filter(row -> !row.cells.stream().allMatch(String::isBlank))
        .toList();
  }

  private List<String> appendCells(List<String> cells, List<String> addedCells) {
    List<String> row = new ArrayList<>(cells);
    row.addAll(Collections.nCopies(rows.get(0).size() - cells.size(), ""));
    row.addAll(addedCells);
    return row;
  }
}
