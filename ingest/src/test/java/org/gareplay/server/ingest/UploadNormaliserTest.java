package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ServerSocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.imageio.ImageIO;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.Segment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UploadNormaliserTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-f mp4",
        "-f lavfi -i sine=d=0.2 -c:a pcm_s16le -f mov",
        "-f lavfi -i sine=d=0.6 -f mp4",
        "-f lavfi -i sine=d=0.5 -live 1 -f webm",
        "-seekable 0 -f avi",
        "-f mpegts"
      })
  void keepsVideoDurationWithAnyAudioAndContainer(String options) throws IOException {
    Recording recording =
        TestVideos.normaliseUpload(
            createUpload("-f lavfi -i testsrc2=s=160x90:r=50:d=0.5 " + options));
    assertThat(recording.getDurationMs()).isBetween(450, 550);
    assertThat(TestVideos.convertVideo(saveRecording(recording), "-vn -ac 1 -ar 1000 -f u8").length)
        .isBetween(400, 600);
  }

  @Test
  void acceptsAnUnalignedSizeJustBelowThePixelLimit() throws IOException {
    Path upload =
        createUpload("-f lavfi -i color=s=3160x3160:r=30:d=0.1" + TestVideos.H264 + "-f mp4");
    assertThat(TestVideos.normaliseUpload(upload).getDurationMs()).isEqualTo(100);
  }

  @Test
  void lastsUntilTheSoundEndsWhateverTheSubtitles() throws IOException {
    Path subtitles =
        Files.writeString(
            directory.resolve("text.srt"), "1\n00:00:00,000 --> 00:00:09,000\nGoal\n");
    Path upload =
        createUpload(
            "-f lavfi -i testsrc2=s=160x90:r=50:d=0.5 -f lavfi -i sine=d=3 -i "
                + subtitles
                + " -c:s mov_text -f mp4");
    assertThat(TestVideos.normaliseUpload(upload).getDurationMs()).isBetween(2950, 3050);
  }

  @Test
  void ignoresMetadataThatImitatesTheDecoderLog() throws IOException {
    String reports =
        """
        n:0 pts:0 pts_time:0 fmt:s16 channels:2 chlayout:stereo rate:48000 nb_samples:999999
        n: 0 pts: 0 pts_time:0 fmt:yuv420p sar:1/1 s:160x90 color_trc:smpte2084
        [fatal] Protocol not found
        """;
    Path plain = createUpload("-f lavfi -i testsrc2=s=160x90:d=1 -f lavfi -i sine=d=1 -f mov");
    Path tagged = directory.resolve("tagged.mov");
    // ffmpeg indents the lines of a value, but not those of a key.
    try (FfmpegProcess process =
        new FfmpegProcess(
            "ffmpeg",
            List.of(
                "-i",
                plain.toString(),
                "-c",
                "copy",
                "-movflags",
                "use_metadata_tags",
                "-metadata",
                "title=" + reports,
                "-metadata",
                "key\n" + reports + "=value",
                tagged.toString()))) {
      assertThat(process.awaitFailure()).isNull();
    }
    Recording recording = TestVideos.normaliseUpload(tagged);
    assertThat(recording.getDurationMs()).isEqualTo(1000);
    assertThat(TestVideos.describeSound(saveRecording(recording))).isEqualTo("##");
  }

  @ParameterizedTest
  @CsvSource({"mov -c:a aac,#", "mov -c:a pcm_s16le,#", "matroska -c:a pcm_s16le,."})
  void mixesTheCentreChannelOnlyOfADeclaredLayout(String muxer, String expectedSound)
      throws IOException {
    Path upload =
        createUpload(
            "-f lavfi -i color=s=64x36:d=0.5 -f lavfi -i aevalsrc=0|0|sin(3000*t)/2|0|0|0:d=0.5 -f "
                + muxer);
    assertThat(TestVideos.describeSound(saveRecording(TestVideos.normaliseUpload(upload))))
        .isEqualTo(expectedSound);
  }

  @Test
  void appliesRotationAndRemovesLocation() throws IOException {
    Path upload =
        createUpload(
            "-f lavfi -i color=black:s=160x90:d=0.2,drawbox=w=80:c=white:t=fill -metadata location=+51.5334-000.1255/ -f mov");
    byte[] bytes = Files.readAllBytes(upload);
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    // A clockwise quarter turn in the track's matrix moves the white left half to the top.
    ByteBuffer.wrap(bytes)
        .position(text.indexOf("tkhd") + 44)
        .asIntBuffer()
        .put(new int[] {0, 1 << 16, 0, -1 << 16, 0});
    byte[] output = TestVideos.normaliseUpload(Files.write(upload, bytes)).toMp4();

    assertThat(text).contains("51.5334");
    assertThat(new String(output, StandardCharsets.ISO_8859_1)).doesNotContain("51.5334", "loci");
    var picture = ImageIO.read(new ByteArrayInputStream(Thumbnails.createJpeg(output, directory)));
    assertThat(picture.getWidth() + "x" + picture.getHeight()).isEqualTo("270x480");
    assertThat(picture.getRGB(200, 100) & 0xff).isGreaterThan(230);
    assertThat(picture.getRGB(70, 380) & 0xff).isLessThan(25);
  }

  @ParameterizedTest
  @CsvSource({"alac,aac", "aac,alac"})
  void ignoresUndecodableAudioTrack(String firstCodec, String secondCodec) throws IOException {
    Path upload =
        createUpload(
            "-f lavfi -i color=s=64x36:d=1 -f lavfi -i sine=d=1 -map 0 -map 1 -map 1 -c:a:0 "
                + firstCodec
                + " -c:a:1 "
                + secondCodec
                + " -f mov");
    String text = Files.readString(upload, StandardCharsets.ISO_8859_1);
    Files.writeString(upload, text.replace("alac", "apac"), StandardCharsets.ISO_8859_1);
    assertThat(TestVideos.describeSound(saveRecording(TestVideos.normaliseUpload(upload))))
        .isEqualTo("##");
  }

  @Test
  void encodesLadderWithinBitratesAndWithCommonKeyFrames() throws IOException {
    Recording recording =
        TestVideos.normaliseUpload(
            createUpload(
                "-f lavfi -i color=s=320x180:d=4,noise=alls=40:allf=t -f lavfi -i anoisesrc=d=4"
                    + TestVideos.H264
                    + "-f mp4"));
    assertThat(recording.format().renditionKbps())
        .containsExactly(4000, 3200, 2400, 1600, 1200, 800, 600, 400);
    List<Integer> widths = new ArrayList<>();
    for (int rendition = 0; rendition < 8; rendition++) {
      LayerChunk chunk = recording.getWholeSegments(rendition).get(1);
      Segment segment = Segment.parse(Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes()));
      widths.add(segment.getWidth());
      assertThat(segment.getStartMs()).isEqualTo(2000);
      int kbps = recording.format().renditionKbps().get(rendition);
      assertThat(8.0 * recording.toMp4(rendition).length / 4000).isBetween(0.8 * kbps, 1.05 * kbps);
    }
    assertThat(widths).containsExactly(320, 320, 320, 320, 320, 192, 160, 144);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "color=s=64x16:r=1:d=66 -f mp4|longer than the limit of 64 s",
        "color=s=64x16:r=1:d=600 -live 1 -f matroska|longer than the limit of 64 s",
        "color=s=4400x2400 -frames:v 1 -preset ultrafast -f mp4|resolution is 4400x2400",
        "sine=d=1 -f mp4|has no video stream",
        "color -frames:v 1 -f image2 -c:v png|cannot read the upload"
      })
  void rejectsUnsupportedUpload(String source, String expectedMessage) throws IOException {
    assertRejected(createUpload("-f lavfi -i " + source), expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"60", "30000/1001"})
  void acceptsUploadOfMaximumDuration(String frameRate) throws IOException {
    Path upload = createUpload("-f lavfi -i color=s=16x16:d=64:r=" + frameRate + " -f mp4");
    assertThat(TestVideos.normaliseUpload(upload).getDurationMs()).isEqualTo(64_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mp4",
        "mp4 -movflags faststart",
        "mov -movflags faststart",
        "mp4 -movflags empty_moov -frag_duration 200k",
        "matroska",
        "matroska -live 1 -cluster_time_limit 200",
        "avi",
        "avi -seekable 0",
        "mpegts",
        "mpegts -mpegts_m2ts_mode 1"
      })
  void rejectsTruncatedUpload(String muxer) throws IOException {
    Path upload = createUpload(NumberedVideo.formatSource(1, 0) + "-f " + muxer);
    byte[] bytes = Files.readAllBytes(upload);
    assertThat(ContainerLayout.readLayout(upload, false).isTruncated()).isFalse();

    for (int percent : List.of(40, 65, 90)) {
      Files.write(upload, Arrays.copyOf(bytes, bytes.length * percent / 100 | 1));
      assertRejected(upload, "is truncated");
    }
  }

  /** GStreamer leaves the sizes of the headers alone if it writes to a pipe. */
  @Test
  void rejectsTruncatedAviWhoseDeclaredSizeIsTooSmall() throws IOException {
    Path upload = createUpload(NumberedVideo.formatSource(1, 0) + "-f avi");
    byte[] bytes = Files.readAllBytes(upload);
    int listOffset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("movi");
    ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(4, listOffset)
        .putInt(listOffset - 4, 4);
    assertThat(ContainerLayout.readLayout(Files.write(upload, bytes), false).isTruncated())
        .isFalse();

    assertRejected(Files.write(upload, Arrays.copyOf(bytes, listOffset + 100)), "is truncated");
  }

  @Test
  void acceptsAVendorTrailerAfterTheLastBox() throws IOException {
    Path upload = createUpload(NumberedVideo.formatSource(1, 0) + "-f mp4");
    Files.writeString(upload, "trailer of a camera vendor", StandardOpenOption.APPEND);

    assertThat(TestVideos.normaliseUpload(upload).getDurationMs()).isBetween(950, 1100);
  }

  @Test
  void rejectsUploadAboveSizeLimit() throws IOException {
    Path upload = directory.resolve("upload");
    try (RandomAccessFile file = new RandomAccessFile(upload.toFile(), "rw")) {
      file.setLength(UploadNormaliser.MAX_UPLOAD_BYTES + 1L);
    }
    assertRejected(upload, "the limit is " + UploadNormaliser.MAX_UPLOAD_BYTES);
  }

  @Test
  void playlistCannotOpenAnotherFile() throws IOException {
    TestVideos.createVideo(directory.resolve("other.ts"), "-f lavfi -i testsrc2=d=0.2");
    Path playlist =
        Files.writeString(directory.resolve("upload"), "ffconcat version 1.0\nfile other.ts\n");
    assertThat(Transcoder.transcodeFile(playlist, TestVideos.SMALL_FORMAT, 1).segments())
        .as("result without restrictions")
        .hasSize(1);
    assertRejected(playlist, "cannot read the upload");
  }

  @Test
  void playlistCannotOpenUrl() throws IOException {
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server
          .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .configureBlocking(false);
      String playlist =
          "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\nhttp://localhost:%d/0.ts\n#EXT-X-ENDLIST\n";
      assertRejected(
          Files.writeString(
              directory.resolve("upload.m3u8"), playlist.formatted(server.socket().getLocalPort())),
          "cannot read the upload");
      assertThat(server.accept()).isNull();
    }
  }

  private void assertRejected(Path upload, String expectedMessage) {
    assertThatThrownBy(() -> TestVideos.normaliseUpload(upload))
        .isInstanceOf(InvalidVideoException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContainingAny(directory.toString(), "Invalid");
  }

  private Path createUpload(String options) throws IOException {
    return TestVideos.createVideo(directory.resolve("upload"), options);
  }

  private Path saveRecording(Recording recording) throws IOException {
    return TestVideos.saveRecording(directory, recording);
  }
}
