package org.gareplay.player;

import java.util.Locale;

/**
 * The page's colours, as 0xRRGGBB. Text on each is black or white, whichever has more contrast, so
 * that every palette is readable. The style sheet mixes the remaining colours.
 */
record Palette(int background, int accent) {
  static final Palette DEFAULT = new Palette(0x0b1020, 0xb6f24a);

  /** Black and white have the same WCAG contrast against this relative luminance. */
  private static final double EQUAL_CONTRAST_LUMINANCE = 0.179;

  String formatStyleSheet() {
    return String.format(
        Locale.ROOT,
        ":root { color-scheme: %s; --background: #%06x; --text: %s; --accent: #%06x;"
            + " --accent-text: %s; }%n",
        isDark(background) ? "dark" : "light",
        background,
        selectTextColour(background),
        accent,
        selectTextColour(accent));
  }

  private static String selectTextColour(int colour) {
    return isDark(colour) ? "white" : "black";
  }

  private static boolean isDark(int colour) {
    double luminance =
        0.2126 * convertToLinear(colour >> 16)
            + 0.7152 * convertToLinear((colour >> 8) & 0xff)
            + 0.0722 * convertToLinear(colour & 0xff);
    return luminance < EQUAL_CONTRAST_LUMINANCE;
  }

  /** Inverts the sRGB transfer function. */
  private static double convertToLinear(int channel) {
    double value = channel / 255.0;
    return value <= 0.04045 ? value / 12.92 : Math.pow((value + 0.055) / 1.055, 2.4);
  }
}
