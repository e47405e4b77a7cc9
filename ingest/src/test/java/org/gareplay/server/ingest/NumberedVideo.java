package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Video whose frames show their index as 16 bars, with a tone in the first half of each second. */
final class NumberedVideo {
  private NumberedVideo() {}

  /**
   * Returns ffmpeg's arguments up to the muxer's. The audio track starts at {@code
   * audioStartSeconds}.
   */
  static String formatSource(int seconds, int audioStartSeconds) {
    return ("-f lavfi -i color=s=16x2:r=30:d=%1$d,format=gray,geq=lum='255*mod(floor(N/pow(2,X)),2)'"
                + ",scale=160:90:flags=neighbor,setsar=1"
                + " -f lavfi -i aevalsrc='sin(3000*t)*lt(mod(t,1),0.5)/4':s=48000:d=%1$d -af atrim=%2$d -c:a aac")
            .formatted(seconds, audioStartSeconds)
        + TestVideos.H264;
  }

  static List<Integer> readFrameIndexes(Path file) throws IOException {
    byte[] pixels =
        TestVideos.convertVideo(
            file,
            "-an -fps_mode passthrough -vf crop=iw:2,scale=16:1:flags=area -pix_fmt gray -f rawvideo");
    return IntStream.range(0, pixels.length / 16)
        .mapToObj(
            frame ->
                IntStream.range(0, 16)
                    .map(bit -> pixels[16 * frame + bit] < 0 ? 1 << bit : 0)
                    .sum())
        .toList();
  }

  /** Returns one character per 100 ms: '#' for sound and '.' for silence in its middle 10 ms. */
  static String describeTone(Path file) throws IOException {
    ByteBuffer samples =
        ByteBuffer.wrap(TestVideos.convertVideo(file, "-vn -ac 1 -ar 4000 -f s16be"));
    return IntStream.range(0, (samples.limit() / 2 + 180) / 400)
        .mapToObj(
            window ->
                IntStream.range(180, 220)
                        .anyMatch(index -> samples.getShort(2 * (400 * window + index)) > 2000)
                    ? "#"
                    : ".")
        .collect(Collectors.joining());
  }
}
