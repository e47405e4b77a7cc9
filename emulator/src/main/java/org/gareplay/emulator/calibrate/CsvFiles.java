package org.gareplay.emulator.calibrate;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Reads CSV files that have a header row. */
final class CsvFiles {
  private static final int MAX_FILE_BYTES = 4 << 20;

  private CsvFiles() {}

  /** Returns one map from column name to value per row. */
  static List<Map<String, String>> readRows(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(file + ": larger than " + MAX_FILE_BYTES + " bytes");
      }
      return new CsvMapper()
          .readerForMapOf(String.class)
          .with(CsvSchema.emptySchema().withHeader())
          .withFeatures(CsvParser.Feature.TRIM_SPACES, CsvParser.Feature.SKIP_EMPTY_LINES)
          .<Map<String, String>>readValues(content)
          .readAll();
    } catch (JacksonException exception) {
      throw new IllegalArgumentException(
          file + ": invalid CSV: " + exception.getOriginalMessage(), exception);
    } catch (CharConversionException exception) {
      throw new IllegalArgumentException(file + ": not UTF-8 text", exception);
    }
  }
}
