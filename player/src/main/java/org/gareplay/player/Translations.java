package org.gareplay.player;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The translations of each language, by their English text. Immutable. */
final class Translations {
  static final String SOURCE_LANGUAGE = "en";
  static final Translations NONE =
      new Translations(Collections.singletonMap(SOURCE_LANGUAGE, Collections.emptyMap()));

  private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-zA-Z]{2,3}(-[a-zA-Z\\d]{2,8})*");
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\w+\\}");

  /** By language tag in lower case. */
  private final Map<String, Map<String, String>> textsByLanguage;

  private Translations(Map<String, Map<String, String>> textsByLanguage) {
    this.textsByLanguage = textsByLanguage;
  }

  /**
   * Returns a copy in which the JSON object {@code texts} adds to or overrides {@code language}.
   *
   * @throws IllegalArgumentException if the tag or a translation is invalid
   */
  Translations withTexts(String language, JsonNode texts) {
    if (!LANGUAGE_TAG.matcher(language).matches()) {
      throw new IllegalArgumentException(
          "the language is \"" + language + "\", expected a tag such as fr or pt-BR");
    }
    String tag = language.toLowerCase(Locale.ROOT);
    Map<String, String> merged =
        new HashMap<>(textsByLanguage.getOrDefault(tag, Collections.emptyMap()));
    for (Map.Entry<String, JsonNode> text : texts.properties()) {
      merged.put(text.getKey(), parseTranslation(text.getKey(), text.getValue()));
    }
    Map<String, Map<String, String>> copy = new HashMap<>(textsByLanguage);
    copy.put(tag, merged);
    return new Translations(copy);
  }

  /** Returns the best language for {@code preferences}, in the syntax of Accept-Language. */
  String selectLanguage(String preferences) {
    try {
      String language =
          Locale.lookupTag(Locale.LanguageRange.parse(preferences), textsByLanguage.keySet());
      return language == null ? SOURCE_LANGUAGE : language;
    } catch (IllegalArgumentException e) {
      return SOURCE_LANGUAGE;
    }
  }

  /** A regional language, such as de-ch, inherits the texts that it lacks from de. */
  Map<String, String> getTexts(String language) {
    int suffixIndex = language.lastIndexOf('-');
    Map<String, String> texts =
        suffixIndex < 0 ? new HashMap<>() : getTexts(language.substring(0, suffixIndex));
    texts.putAll(textsByLanguage.getOrDefault(language, Collections.emptyMap()));
    return texts;
  }

  private static String parseTranslation(String source, JsonNode translation) {
    String subject = "the translation of \"" + source + "\"";
    if (!translation.isTextual() || translation.textValue().trim().isEmpty()) {
      throw new IllegalArgumentException(subject + " is " + translation + ", expected text");
    }
    Set<String> unknownPlaceholders = findPlaceholders(translation.textValue());
    unknownPlaceholders.removeAll(findPlaceholders(source));
    if (!unknownPlaceholders.isEmpty()) {
      throw new IllegalArgumentException(
          subject + " has the unknown placeholders " + unknownPlaceholders);
    }
    return translation.textValue();
  }

  private static Set<String> findPlaceholders(String text) {
    Set<String> placeholders = new HashSet<>();
    for (Matcher matcher = PLACEHOLDER.matcher(text); matcher.find(); ) {
      placeholders.add(matcher.group());
    }
    return placeholders;
  }
}
