package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;

final class TestVideos {
  static final StreamFormat FEED_FORMAT = new StreamFormat(2000, 2000, List.of(1000, 400));
  static final VideoFormat SMALL_FORMAT =
      new VideoFormat(160, 90, new StreamFormat(2000, 2000, List.of(300)));

  /** Output options of quickly encoded H.264 with a key frame every second. */
  static final String H264 = " -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 30 ";

  private TestVideos() {}

  static Path createVideo(Path file, String options) throws IOException {
    runFfmpeg(List.of(("-y " + options).split(" +")), List.of("file:" + file));
    return file;
  }

  static Recording normaliseUpload(Path file) throws IOException {
    List<CaptureChunk> segments = new ArrayList<>();
    UploadNormaliser.normaliseUpload(file, segments);
    return new Recording(VideoFormat.DEFAULT.stream(), segments.stream().map(List::of).toList());
  }

  /** Reads a file or a URL to its end as {@code publish} does, in real time. */
  static Recording publishRecording(String location) throws IOException {
    try (Camera camera = FfmpegCamera.open(new CameraInput(location, null, false), SMALL_FORMAT)) {
      return Recording.readSegments(camera.getFormat(), camera::readChunk, Integer.MAX_VALUE);
    }
  }

  static Path saveRecording(Path directory, Recording recording) throws IOException {
    return Files.write(directory.resolve("output.mp4"), recording.toMp4());
  }

  /** Returns ffmpeg's standard output. */
  static byte[] convertVideo(Path file, String outputOptions) throws IOException {
    return runFfmpeg(
        List.of("-xerror", "-err_detect", "explode", "-i", "file:" + file),
        List.of((outputOptions + " pipe:1").split(" ")));
  }

  /** Returns the red, green and blue of the first picture at a relative position. */
  static int[] readPixel(Path file, double x, double y) throws IOException {
    byte[] pixel =
        convertVideo(
            file,
            "-frames:v 1 -an -vf format=rgb24,crop=1:1:iw*" + x + ":ih*" + y + " -f rawvideo");
    return new int[] {pixel[0] & 0xff, pixel[1] & 0xff, pixel[2] & 0xff};
  }

  /** Returns one character per 500 ms: '#' for sound and '.' for silence at its middle. */
  static String describeSound(Path file) throws IOException {
    ByteBuffer samples = ByteBuffer.wrap(convertVideo(file, "-vn -ac 1 -ar 4000 -f s16be"));
    StringBuilder description = new StringBuilder();
    for (int start = 800; 2 * (start + 400) <= samples.limit(); start += 2000) {
      int peak = 0;
      for (int index = start; index < start + 400; index++) {
        peak = Math.max(peak, samples.getShort(2 * index));
      }
      description.append(peak > 500 ? '#' : '.');
    }
    return description.toString();
  }

  private static byte[] runFfmpeg(List<String> input, List<String> output) throws IOException {
    List<String> arguments = new ArrayList<>(input);
    arguments.addAll(output);
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", arguments)) {
      byte[] bytes = process.getStandardOutput().readAllBytes();
      assertThat(process.awaitFailure()).isNull();
      return bytes;
    }
  }
}
