package org.gareplay.server.ingest;

import org.gareplay.server.ingest.ColourSpace.Matrix;
import org.gareplay.server.ingest.ColourSpace.Transfer;

/**
 * Converts planar 4:2:0 pictures to BT.709 in standard dynamic range. An ffmpeg filter cannot do
 * this, because a live source's colour space is known only after its filters have been chosen.
 */
final class ColourConverter {
  private static final int SIGNAL_STEPS = 1023;
  private static final int LIGHT_STEPS = 16_383;
  private static final float LUMA_RANGE = 219;
  private static final float CHROMA_RANGE = 224;
  private static final int BLACK = 16;
  private static final int NEUTRAL = 128;

  /** Converts linear BT.2020 primaries to BT.709 (ITU-R BT.2407). */
  private static final float[] WIDE_TO_BT709 = {
    1.6605f, -0.5876f, -0.0728f, -0.1246f, 1.1329f, -0.0083f, -0.0182f, -0.1006f, 1.1187f
  };

  private static final float[] IDENTITY = {1, 0, 0, 0, 1, 0, 0, 0, 1};

  private final ColourSpace source;
  private final float[] gamut;
  private final float[] lightBySignal = new float[SIGNAL_STEPS + 1];
  private final float[] signalByLight = new float[LIGHT_STEPS + 1];
  private float red;
  private float green;
  private float blue;

  ColourConverter(ColourSpace source) {
    this.source = source;
    gamut = source.wideGamut() ? WIDE_TO_BT709 : IDENTITY;
    for (int step = 0; step <= SIGNAL_STEPS; step++) {
      lightBySignal[step] = (float) source.transfer().convertToLight((double) step / SIGNAL_STEPS);
    }
    for (int step = 0; step <= LIGHT_STEPS; step++) {
      signalByLight[step] = (float) Math.pow((double) step / LIGHT_STEPS, 1 / Transfer.SDR_GAMMA);
    }
  }

  /** Converts {@code picture} in place. */
  void convertPicture(byte[] picture, int width, int height) {
    if (source.equals(ColourSpace.BT709)) {
      return;
    }
    int blueIndex = width * height;
    int redIndex = blueIndex + blueIndex / 4;
    for (int row = 0; row < height; row += 2) {
      for (int column = 0; column < width; column += 2) {
        convertBlock(picture, row * width + column, width, blueIndex++, redIndex++);
      }
    }
  }

  /** Converts the four pixels that share two chroma samples. */
  private void convertBlock(byte[] picture, int lumaIndex, int width, int blueIndex, int redIndex) {
    Matrix input = source.matrix();
    Matrix output = Matrix.BT709;
    float blueOffset =
        ((picture[blueIndex] & 0xff) - NEUTRAL) * (2 - 2 * input.blue) / CHROMA_RANGE;
    float redOffset = ((picture[redIndex] & 0xff) - NEUTRAL) * (2 - 2 * input.red) / CHROMA_RANGE;
    float greenOffset = -(input.red * redOffset + input.blue * blueOffset) / input.green;
    boolean linear = source.wideGamut() || source.transfer() != Transfer.SDR;
    float blueSum = 0;
    float redSum = 0;
    for (int pixel = 0; pixel < 4; pixel++) {
      int index = lumaIndex + (pixel >> 1) * width + (pixel & 1);
      float luma = ((picture[index] & 0xff) - BLACK) * (1 / LUMA_RANGE);
      red = luma + redOffset;
      green = luma + greenOffset;
      blue = luma + blueOffset;
      if (linear) {
        convertLight();
      }
      luma = output.red * red + output.green * green + output.blue * blue;
      picture[index] = quantise(BLACK + LUMA_RANGE * luma);
      blueSum += blue - luma;
      redSum += red - luma;
    }
    picture[blueIndex] = quantise(NEUTRAL + blueSum * (CHROMA_RANGE / 8 / (1 - output.blue)));
    picture[redIndex] = quantise(NEUTRAL + redSum * (CHROMA_RANGE / 8 / (1 - output.red)));
  }

  /** One gain for all channels, from a Reinhard curve of the largest, keeps hue and saturation. */
  private void convertLight() {
    float sourceRed = lookUp(lightBySignal, red);
    float sourceGreen = lookUp(lightBySignal, green);
    float sourceBlue = lookUp(lightBySignal, blue);
    red = gamut[0] * sourceRed + gamut[1] * sourceGreen + gamut[2] * sourceBlue;
    green = gamut[3] * sourceRed + gamut[4] * sourceGreen + gamut[5] * sourceBlue;
    blue = gamut[6] * sourceRed + gamut[7] * sourceGreen + gamut[8] * sourceBlue;
    float gain = 1;
    if (source.transfer() != Transfer.SDR) {
      float largest = Math.max(red, Math.max(green, blue));
      gain = 1 / Math.max(largest, (largest + 0.5f) * (1 / 1.1f));
    }
    red = lookUp(signalByLight, gain * red);
    green = lookUp(signalByLight, gain * green);
    blue = lookUp(signalByLight, gain * blue);
  }

  private static float lookUp(float[] table, float value) {
    int lastIndex = table.length - 1;
    return table[Math.max(0, Math.min(lastIndex, (int) (value * lastIndex + 0.5f)))];
  }

  private static byte quantise(float value) {
    return (byte) Math.max(0, Math.min(255, (int) (value + 0.5f)));
  }
}
