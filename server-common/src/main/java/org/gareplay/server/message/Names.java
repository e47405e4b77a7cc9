package org.gareplay.server.message;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;

/** Validates the names and titles that users choose. */
public final class Names {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");
  private static final int MAX_CLIP_NAME_LENGTH = 80;
  private static final int MAX_OPERATOR_NAME_LENGTH = 48;

  private Names() {}

  public static String checkStreamName(String name) {
    return checkName("stream", name, Directory.MAX_NAME_BYTES);
  }

  public static String checkClipName(String name) {
    return checkName("clip", name, MAX_CLIP_NAME_LENGTH);
  }

  public static String checkOperatorName(String name) {
    return checkName("operator", name, MAX_OPERATOR_NAME_LENGTH);
  }

  private static String checkName(String kind, String name, int maxLength) {
    if (name.length() > maxLength || !NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          kind
              + " name must have 1 to "
              + maxLength
              + " ASCII letters, digits, '.', '_' or '-', and start with a letter or digit");
    }
    return name;
  }

  public static String checkStreamTitle(String title) {
    return checkTitle(title, Directory.MAX_TITLE_BYTES);
  }

  /** Cuts a valid clip title to the length of a stream's, between two code points. */
  public static String shortenToStreamTitle(String title) {
    String shortened = title;
    while (countBytes(shortened) > Directory.MAX_TITLE_BYTES) {
      shortened = shortened.substring(0, shortened.offsetByCodePoints(shortened.length(), -1));
    }
    return shortened;
  }

  public static int countBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  public static String checkTitle(String title) {
    return checkTitle(title, ClipEntry.MAX_TITLE_BYTES);
  }

  private static String checkTitle(String title, int maxBytes) {
    int length = countBytes(title);
    if (length > maxBytes) {
      throw new IllegalArgumentException(
          "title has " + length + " bytes in UTF-8, limit is " + maxBytes);
    }
    if (title.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException("title must not contain control characters");
    }
    return title;
  }
}
