package org.gareplay.player;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrandingTest {
  private static final Path PAGE_DIRECTORY = Path.of("src/main/resources/org/gareplay/player/page");
  private static final Path ANDROID_DIRECTORY = Path.of("../android/src/main/java");
  private static final Pattern JAVA_TEXT = Pattern.compile("translate\\(\\s*\"([^\"]+)\"");
  private static final Pattern SCRIPT_TEXT = Pattern.compile("translate\\(\\s*'([^']+)'");
  private static final Pattern MARKUP_TEXT =
      Pattern.compile("(?:>\\s*|(?:aria-label|placeholder|data-rule)=\")([^<\"\\s][^<\"]*)");

  @TempDir Path directory;

  @Test
  void germanTranslationHasExactlyTheTextsInUse() throws IOException {
    Set<String> texts = new TreeSet<>();
    texts.addAll(findTexts(PAGE_DIRECTORY, ".html", MARKUP_TEXT));
    texts.addAll(findTexts(PAGE_DIRECTORY, ".js", SCRIPT_TEXT));
    texts.addAll(findTexts(ANDROID_DIRECTORY, ".java", JAVA_TEXT));

    assertThat(Branding.DEFAULT.describeTexts("de").get("texts").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrderElementsOf(texts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          de-AT               | Schließen  | Ton
          de-CH               | Schliessen | Ton
          it,fr;q=0.9,de;q=0.8| Fermer     | Sound
          en-GB,de;q=0.9      | Close      | Sound
          it                  | Close      | Sound
          de;q=x              | Close      | Sound
          """)
  void selectsLanguageAndInheritsMissingTexts(
      String preferences, String expectedClose, String expectedSound) throws IOException {
    writeFile("branding.json", "{'translations': {'fr': 'fr.json', 'de-CH': 'ch.json'}}");
    writeFile("fr.json", "{'Close': 'Fermer'}");
    writeFile("ch.json", "\uFEFF{'Close': 'Schliessen'}");

    Branding branding = Branding.loadBranding(directory);

    assertThat(branding.translateText("Close", preferences)).isEqualTo(expectedClose);
    assertThat(branding.translateText("Sound", preferences)).isEqualTo(expectedSound);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          []                                       | {}               | not a JSON object
          {'name': 'A', 'name': 'B'}               | {}               | not valid JSON
          {'colour': '#ffffff'}                    | {}               | the key "colour"
          {'name': ' '}                            | {}               | name is " "
          {'accent_color': 'red;}'}                | {}               | expected #RRGGBB
          {'logo': '../logo.png'}                  | {}               | in this directory
          {'logo': 'absent.png'}                   | {}               | cannot read the branding file absent.png
          {'logo': 'large.png'}                    | {}               | large.png must have 1 to
          {'translations': ['fr']}                 | {}               | translations is ["fr"]
          {'translations': {'fr_FR': 'texts.json'}}| {}               | the language is "fr_FR"
          {'translations': {'fr': 'texts.json'}}   | {'Close': 1}     | texts.json: the translation of "Close"
          {'translations': {'fr': 'texts.json'}}   | {'{a}': '{b}'}   | unknown placeholders [{b}]
          """)
  void rejectsInvalidFile(String branding, String texts, String expectedMessage)
      throws IOException {
    writeFile("branding.json", branding);
    writeFile("texts.json", texts);
    Files.write(directory.resolve("large.png"), new byte[(1 << 20) + 1]);

    assertThatThrownBy(() -> Branding.loadBranding(directory))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Set<String> findTexts(Path root, String extension, Pattern pattern)
      throws IOException {
    Set<String> texts = new TreeSet<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(path -> path.toString().endsWith(extension)).toList()) {
        pattern
            .matcher(Files.readString(file))
            .results()
            .forEach(match -> texts.add(match.group(1).strip()));
      }
    }
    return texts;
  }

  private void writeFile(String name, String singleQuotedJson) throws IOException {
    Files.writeString(directory.resolve(name), singleQuotedJson.replace('\'', '"'));
  }
}
