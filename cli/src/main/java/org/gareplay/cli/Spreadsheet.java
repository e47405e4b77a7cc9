package org.gareplay.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;

/** A CSV file's cells, and the dialect and encoding in which a spreadsheet program saved them. */
record Spreadsheet(List<List<String>> rows, CSVFormat format, Charset charset, boolean hasBom) {
  private static final String BOM = "\ufeff";
  private static final List<String> DELIMITERS = List.of(",", ";", "\t");

  /** The delimiter is the one with which the first row has the cell {@code knownColumn}. */
  static Spreadsheet parseCsv(byte[] bytes, String knownColumn) throws IOException {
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
  List<String> listColumnNames() {
    return rows.stream().limit(1).flatMap(List::stream).map(Spreadsheet::normaliseName).toList();
  }

  /** Encodes {@code newRows} like this file. */
  byte[] formatRows(List<List<String>> newRows) throws IOException {
    StringBuilder text = new StringBuilder(hasBom ? BOM : "");
    try (CSVPrinter printer = new CSVPrinter(text, format)) {
      printer.printRecords(newRows);
    }
    return text.toString().getBytes(charset);
  }
}
