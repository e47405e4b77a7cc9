package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes a self-contained page: a template with its style sheet, scripts and data inlined. */
public final class HtmlPage {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\{([a-z.-]+)}}");

  private HtmlPage() {}

  /** Replaces the placeholder {@code data} with JSON, and each other one with that resource. */
  public static void writePage(Path file, String template, JsonNode data) throws IOException {
    // With every '<' escaped, no string in the data can close its script element.
    String json = data.toString().replace("<", "\\u003c");
    Files.writeString(
        file,
        PLACEHOLDER
            .matcher(readResource(template))
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        match.group(1).equals("data") ? json : readResource(match.group(1)))));
  }

  private static String readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(HtmlPage.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
