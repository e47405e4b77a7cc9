package org.gareplay.server.origin;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;

/** Validates the names and titles that users choose. */
public final class Names {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");
  private static final int MAX_CLIP_NAME_LENGTH = 80;

  private Names() {}

  public static String checkStreamName(String name) {
    return checkName("stream", name, Directory.MAX_NAME_BYTES);
  }

  public static String checkClipName(String name) {
    return checkName("clip", name, MAX_CLIP_NAME_LENGTH);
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

  public static String checkTitle(String title) {
    int length = title.getBytes(StandardCharsets.UTF_8).length;
    if (length > ClipEntry.MAX_TITLE_BYTES) {
      throw new IllegalArgumentException(
          "title has " + length + " bytes in UTF-8, limit is " + ClipEntry.MAX_TITLE_BYTES);
    }
    if (title.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException("title must not contain control characters");
    }
    return title;
  }
}
