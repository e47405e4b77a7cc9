package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.server.ingest.TestVideos.H264;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Any source's pictures become progressive BT.709 of the right shape. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PictureTest {
  @TempDir Path directory;

  /** Each source is the colour (32, 192, 32). */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1280x720|geq=142:74:64|-c:v libx264",
        "640x480|geq=124:81:69|-c:v libx264",
        "1280x720|geq=124:81:69,setparams=colorspace=smpte170m|-colorspace smpte170m",
        "640x480|geq=142:74:64,setparams=colorspace=bt709|-colorspace bt709",
        "640x480|format=gbrp,geq=r=32:g=192:b=32|-c:v mjpeg -pix_fmt yuvj420p",
        "640x480|format=gbrp,geq=r=32:g=192:b=32|-c:v png"
      })
  void keepsColourOfTaggedAndUntaggedSource(String size, String filters, String codec)
      throws IOException {
    String source = "-f lavfi -i color=s=" + size + " -frames:v 1 -vf " + filters;
    int[] pixel = TestVideos.readPixel(transcode(source + " " + codec + " -f mov"), 0.5, 0.5);
    int[] expected = {32, 192, 32};
    for (int channel = 0; channel < 3; channel++) {
      assertThat(pixel[channel]).isCloseTo(expected[channel], within(6));
    }
  }

  /** The signals are the 18 % grey card of ITU-R BT.2408, which is about 118 in sRGB. */
  @ParameterizedTest
  @CsvSource({"arib-std-b67", "smpte2084"})
  void toneMapsGreyCard(String transfer) throws IOException {
    Path output = transcode(createHdrSource("397:512:512", transfer));
    assertThat(TestVideos.readPixel(output, 0.5, 0.5)[0]).isBetween(115, 150);
  }

  /** The signals are linear BT.709 (0.02, 0.5, 0.02), whose saturation at gamma 2.2 is 77 %. */
  @ParameterizedTest
  @CsvSource({"arib-std-b67,512:374:430", "smpte2084,473:441:478"})
  void toneMappingKeepsSaturationOfLiveSourceAndFile(String transfer, String codes)
      throws IOException {
    Path file = createFile("source", createHdrSource(codes, transfer));
    Recording live;
    try (TestSender sender = new TestSender(Files.readAllBytes(file));
        Camera camera = sender.openCamera()) {
      sender.endConnection();
      live = Recording.readSegments(camera.getFormat(), camera::readChunk, 1);
    }
    int[] pixel = TestVideos.readPixel(TestVideos.saveRecording(directory, live), 0.5, 0.5);
    assertThat(100 - 100 * Math.max(pixel[0], pixel[2]) / pixel[1]).isBetween(68, 85);
    assertThat(TestVideos.readPixel(transcode(file), 0.5, 0.5)[1]).isCloseTo(pixel[1], within(3));
  }

  @Test
  void removesCombingOfInterlacedSource() throws IOException {
    Path output =
        transcode(
            "-f lavfi -i color=s=160x88:r=50:d=0.4,geq=16+219*lt(X\\,20+6*N):128:128"
                + ",interlace=lowpass=0 -flags +ilme+ildct"
                + H264
                + "-f mpegts");
    byte[] rows =
        TestVideos.convertVideo(
            output, "-ss 0.2 -frames:v 1 -an -vf crop=160:20 -pix_fmt gray -f rawvideo");
    for (int index = 0; index < rows.length - 160; index++) {
      assertThat(rows[index] & 0xff).isCloseTo(rows[index + 160] & 0xff, within(40));
    }
  }

  @Test
  void letterboxesPicturesAfterChangeOfSize() throws IOException {
    Path file = createFile("source", "-f lavfi -i color=white:s=160x90:d=6" + H264 + "-f mpegts");
    Path portrait =
        createFile("portrait", "-f lavfi -i color=white:s=90x160:d=1" + H264 + "-f mpegts");
    Files.write(file, Files.readAllBytes(portrait), StandardOpenOption.APPEND);
    byte[] columns =
        TestVideos.convertVideo(
            transcode(file),
            "-ss 6.5 -frames:v 1 -an -sws_flags area -s 16x1 -pix_fmt gray -f rawvideo");
    for (int column : new int[] {0, 4, 6, 9, 11, 15}) {
      assertThat((columns[column] & 0xff) > 128).isEqualTo(column >= 6 && column <= 9);
    }
  }

  private static String createHdrSource(String codes, String transfer) {
    return "-f lavfi -i color=s=160x90:d=0.4,format=yuv420p10le,geq="
        + codes
        + ",setparams=colorspace=bt2020nc:color_primaries=bt2020:color_trc="
        + transfer
        + " -colorspace bt2020nc -color_primaries bt2020 -color_trc "
        + transfer
        + " -c:v libx264 -preset ultrafast -f mpegts";
  }

  private Path createFile(String name, String options) throws IOException {
    return TestVideos.createVideo(directory.resolve(name), options);
  }

  private Path transcode(String options) throws IOException {
    return transcode(createFile("source", options));
  }

  private Path transcode(Path file) throws IOException {
    return TestVideos.saveRecording(
        directory, Transcoder.transcodeFile(file, TestVideos.SMALL_FORMAT, 4));
  }
}
