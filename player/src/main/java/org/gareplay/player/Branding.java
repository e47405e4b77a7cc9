package org.gareplay.player;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;

/** A club's name, colours, logo and translations for the fan page. Immutable. */
public final class Branding {
  /** Opens the files of a branding directory, such as an app's assets. */
  public interface FileSource {
    InputStream openFile(String name) throws IOException;
  }

  @SuppressWarnings("ArrayRecordComponent") // Logos are never compared.
  record Logo(String contentType, byte[] bytes) {}

  private static final String MAIN_FILE = "branding.json";
  private static final List<String> KEYS =
      Arrays.asList("name", "logo", "background_color", "accent_color", "translations");
  private static final String FILE_STEM = "[\\w-][\\w.-]*";
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** GaReplay's own, in English and German. */
  public static final Branding DEFAULT = loadDefault();

  private final String name;
  private final Palette palette;
  private final Logo logo;
  private final Translations translations;

  private Branding(String name, Palette palette, Logo logo, Translations translations) {
    this.name = name;
    this.palette = palette;
    this.logo = logo;
    this.translations = translations;
  }

  /** Loads the files in {@code directory}; see {@link #loadBranding(FileSource)}. */
  public static Branding loadBranding(Path directory) throws IOException {
    return loadBranding(name -> Files.newInputStream(directory.resolve(name)));
  }

  /**
   * Loads {@code branding.json} and the files that it names. An absent key keeps its default.
   *
   * @throws IOException naming the file that is unreadable, or its invalid key
   */
  public static Branding loadBranding(FileSource files) throws IOException {
    return DEFAULT.applyFiles(files);
  }

  public String getName() {
    return name;
  }

  /**
   * Returns the translation of the English {@code text}, or that text if it has none.
   *
   * @param preferredLanguages language tags, separated by commas
   */
  public String translateText(String text, String preferredLanguages) {
    return translations
        .getTexts(translations.selectLanguage(preferredLanguages))
        .getOrDefault(text, text);
  }

  Palette getPalette() {
    return palette;
  }

  Logo getLogo() {
    return logo;
  }

  /** Returns the name, and the language and texts for {@code preferredLanguages}. */
  JsonNode describeTexts(String preferredLanguages) {
    String language = translations.selectLanguage(preferredLanguages);
    ObjectNode description = JSON.createObjectNode().put("name", name).put("language", language);
    translations.getTexts(language).forEach(description.putObject("texts")::put);
    return description;
  }

  private static Branding loadDefault() {
    Logo noLogo = new Logo("", new byte[0]);
    try {
      return new Branding("", Palette.DEFAULT, noLogo, Translations.NONE)
          .applyFiles(name -> Branding.class.getResourceAsStream("branding/" + name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Branding applyFiles(FileSource files) throws IOException {
    JsonNode root = readObject(files, MAIN_FILE);
    for (Map.Entry<String, JsonNode> field : root.properties()) {
      if (!KEYS.contains(field.getKey())) {
        throw new IOException(
            MAIN_FILE + ": the key \"" + field.getKey() + "\" is not one of " + KEYS);
      }
    }
    return new Branding(
        root.has("name") ? matchText(root, "name", "\\S.{0,59}", "1 to 60 characters") : name,
        new Palette(
            parseColour(root, "background_color", palette.background()),
            parseColour(root, "accent_color", palette.accent())),
        root.has("logo") ? loadLogo(files, root) : logo,
        root.has("translations")
            ? loadTranslations(files, root.path("translations"))
            : translations);
  }

  private static Logo loadLogo(FileSource files, JsonNode root) throws IOException {
    String fileName =
        matchText(
            root,
            "logo",
            FILE_STEM + "\\.(?i:svg|png|webp|jpe?g)",
            "the name of an SVG, PNG, WebP or JPEG file in this directory");
    String extension = fileName.substring(fileName.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
    String subtype = extension.replace("svg", "svg+xml").replace("jpg", "jpeg");
    return new Logo("image/" + subtype, readFile(files, fileName));
  }

  private Translations loadTranslations(FileSource files, JsonNode fileNames) throws IOException {
    if (!fileNames.isObject()) {
      throw new IOException(
          MAIN_FILE + ": translations is " + fileNames + ", expected {\"fr\": \"fr.json\"}");
    }
    Translations merged = translations;
    for (Map.Entry<String, JsonNode> field : fileNames.properties()) {
      String language = field.getKey();
      String fileName =
          matchText(fileNames, language, FILE_STEM, "the name of a file in this directory");
      try {
        merged = merged.withTexts(language, readObject(files, fileName));
      } catch (IllegalArgumentException e) {
        throw new IOException(fileName + ": " + e.getMessage(), e);
      }
    }
    return merged;
  }

  private static int parseColour(JsonNode root, String key, int defaultColour) throws IOException {
    return root.has(key)
        ? Integer.decode(matchText(root, key, "#[0-9a-fA-F]{6}", "#RRGGBB"))
        : defaultColour;
  }

  private static String matchText(JsonNode object, String key, String pattern, String expected)
      throws IOException {
    JsonNode value = object.path(key);
    if (!value.isTextual() || !value.textValue().matches(pattern)) {
      throw new IOException(MAIN_FILE + ": " + key + " is " + value + ", expected " + expected);
    }
    return value.textValue();
  }

  private static JsonNode readObject(FileSource files, String fileName) throws IOException {
    try {
      JsonNode root = JSON.readTree(readFile(files, fileName));
      if (!root.isObject()) {
        throw new IOException(fileName + " is not a JSON object");
      }
      return root;
    } catch (JsonProcessingException e) {
      throw new IOException(fileName + " is not valid JSON: " + e.getOriginalMessage(), e);
    }
  }

  private static byte[] readFile(FileSource files, String fileName) throws IOException {
    byte[] bytes;
    try (InputStream input = files.openFile(fileName)) {
      bytes = EntityUtils.toByteArray(new InputStreamEntity(input, null), MAX_FILE_BYTES + 1);
    } catch (IOException e) {
      throw new IOException("cannot read the branding file " + fileName + ": " + e, e);
    }
    if (bytes.length == 0 || bytes.length > MAX_FILE_BYTES) {
      throw new IOException(fileName + " must have 1 to " + MAX_FILE_BYTES + " bytes");
    }
    return bytes;
  }
}
