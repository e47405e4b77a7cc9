package org.gareplay.server.ingest;

import java.util.regex.Pattern;

/** What a decoded picture's Y'CbCr values mean. The range is always limited. */
record ColourSpace(Matrix matrix, boolean wideGamut, Transfer transfer) {
  static final ColourSpace BT709 = new ColourSpace(Matrix.BT709, false, Transfer.SDR);

  private static final Pattern RGB_FORMAT = Pattern.compile("rgb|bgr|gbr|pal8|bayer");

  /** The luma coefficients. */
  enum Matrix {
    BT601(0.299f, 0.114f),
    BT709(0.2126f, 0.0722f),
    BT2020(0.2627f, 0.0593f);

    final float red;
    final float green;
    final float blue;

    Matrix(float red, float blue) {
      this.red = red;
      this.blue = blue;
      green = 1 - red - blue;
    }
  }

  /** How a signal encodes light. The HDR curves are those of ITU-R BT.2100. */
  enum Transfer {
    SDR,
    HLG,
    PQ;

    static final double SDR_GAMMA = 2.2;

    /** Returns linear light, with the reference white of ITU-R BT.2408 at 1. */
    double convertToLight(double signal) {
      return switch (this) {
        case SDR -> Math.pow(signal, SDR_GAMMA);
        case HLG ->
            (signal <= 0.5
                    ? signal * signal / 3
                    : (Math.exp((signal - 0.55991) / 0.178833) + 0.284669) / 12)
                / 0.265;
        case PQ -> {
          double power = Math.pow(signal, 0.0126833);
          double ratio = Math.max(power - 0.8359375, 0) / (18.8515625 - 18.6875 * power);
          yield Math.pow(ratio, 6.27739) * 10_000 / 203;
        }
      };
    }
  }

  /**
   * Interprets ffmpeg's names for a source's tags. Like a player, this assumes BT.709 for untagged
   * high definition and BT.601 for anything smaller. The decoder converts RGB to BT.709.
   */
  static ColourSpace fromTags(
      String pixelFormat,
      boolean highDefinition,
      String matrixName,
      String primariesName,
      String transferName) {
    Transfer transfer =
        switch (transferName) {
          case "arib-std-b67" -> Transfer.HLG;
          case "smpte2084" -> Transfer.PQ;
          default -> Transfer.SDR;
        };
    boolean wideGamut =
        primariesName.equals("bt2020")
            || (primariesName.equals("unknown") && transfer != Transfer.SDR);
    Matrix untagged = highDefinition ? Matrix.BT709 : Matrix.BT601;
    Matrix matrix =
        switch (RGB_FORMAT.matcher(pixelFormat).find() ? "bt709" : matrixName) {
          case "bt709", "smpte240m" -> Matrix.BT709;
          case "bt470bg", "smpte170m", "fcc" -> Matrix.BT601;
          case "bt2020nc", "bt2020c" -> Matrix.BT2020;
          default -> wideGamut ? Matrix.BT2020 : untagged;
        };
    return new ColourSpace(matrix, wideGamut, transfer);
  }
}
