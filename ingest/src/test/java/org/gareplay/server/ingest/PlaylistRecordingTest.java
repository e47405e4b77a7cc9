package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An HLS or DASH recording is published whole, or fails. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlaylistRecordingTest {
  private static final String HLS = " -g 15 -f hls -hls_time 0.5 -hls_playlist_type vod ";
  private static final String OTHER_TRACKS = "-s 256x144 -c:a ac3 -map 1 -map 0";
  private static final String EMPTY_PLAYLIST =
      "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:0\n";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "-hls_segment_options mpegts_start_pid=300|#EXT-X-DISCONTINUITY",
        "-hls_key_info_file KEY_INFO -start_number 2|#EXT-X-DISCONTINUITY",
        "-hls_segment_type fmp4 -hls_flags single_file|#"
      })
  void followsAChangeOfTracksInHls(String options, String separator) throws IOException {
    Path key = Files.writeString(directory.resolve("key.bin"), "0123456789abcdef");
    Path keyInfo = Files.writeString(directory.resolve("key-info"), "../key.bin\n" + key + "\n");
    Path first = createPart("a", HLS + (options.contains("fmp4") ? options : ""));
    Path second =
        createPart("b", OTHER_TRACKS + HLS + options.replace("KEY_INFO", keyInfo.toString()));
    Path playlist =
        Files.writeString(
            directory.resolve("match.m3u8"),
            "#EXTM3U\n#EXT-X-TARGETDURATION:1\n%s\n%s\n%s\n#EXT-X-ENDLIST\n"
                .formatted(readSegments(first), separator, readSegments(second)));

    assertBothParts(playlist);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-use_timeline 1", "-use_timeline 0", "-single_file 1"})
  void followsThePeriodsOfDash(String options) throws IOException {
    String muxer = " -g 15 -f dash -seg_duration 0.5 " + options;
    String periods =
        readPeriod(createPart("a", muxer)) + readPeriod(createPart("b", OTHER_TRACKS + muxer));

    assertBothParts(Files.writeString(directory.resolve("match.mpd"), formatManifest(periods)));
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "1,true"})
  void failsIfAnHlsSegmentIsMissingOrEmpty(int index, boolean empty) throws IOException {
    Path playlist =
        TestVideos.createVideo(
            directory.resolve("match.m3u8"), NumberedVideo.formatSource(2, 0) + HLS);
    Path segment = directory.resolve("match" + (index == 2 ? 3 : index) + ".ts");
    Files.delete(segment);
    if (empty) {
      Files.createFile(segment);
    }

    try (TestFileServer server = new TestFileServer(directory)) {
      assertThatThrownBy(() -> TestVideos.publishRecording(server.getUrl(playlist)))
          .hasMessageContaining("lacks a segment");
    }
  }

  @ParameterizedTest
  @CsvSource({"1,45,55", "1,85,100", "3,60,100"})
  void failsIfAnHlsSegmentHasZeros(int index, int startPercent, int endPercent) throws IOException {
    Path playlist =
        TestVideos.createVideo(
            directory.resolve("match.m3u8"), NumberedVideo.formatSource(2, 0) + "-an" + HLS);
    Path segment = directory.resolve("match" + index + ".ts");
    byte[] bytes = Files.readAllBytes(segment);
    Arrays.fill(
        bytes, bytes.length * startPercent / 100, bytes.length * endPercent / 100, (byte) 0);
    Files.write(segment, bytes);

    assertThatThrownBy(() -> TestVideos.publishRecording(playlist.toString()))
        .hasMessageMatching(".*(is damaged|lacks a segment).*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"media.m3u8", "master.m3u8"})
  void failsIfNoSegmentOfAnHlsRecordingExists(String name) throws IOException {
    Files.writeString(
        directory.resolve("media.m3u8"),
        EMPTY_PLAYLIST + "#EXTINF:1,\nabsent.ts\n#EXT-X-ENDLIST\n");
    Files.writeString(
        directory.resolve("master.m3u8"), "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nmedia.m3u8\n");

    try (TestFileServer server = new TestFileServer(directory)) {
      assertThatThrownBy(() -> TestVideos.publishRecording(server.getUrl(directory.resolve(name))))
          .hasMessageContaining("cannot open the recording");
    }
  }

  @Test
  void retriesALivePlaylistWithoutLimit() throws IOException {
    createPart("a", HLS);
    // Each attempt requests the playlist twice.
    AtomicInteger remainingCount = new AtomicInteger(14);
    try (TestWebServer server =
        new TestWebServer(
            /* chunked= */ false,
            name ->
                remainingCount.getAndDecrement() > 0
                    ? EMPTY_PLAYLIST.getBytes(StandardCharsets.UTF_8)
                    : Files.readAllBytes(directory.resolve(name.replace(".m3u8", ""))))) {
      assertThat(TestVideos.publishRecording(server.getUrl("a/part.m3u8")).getDurationMs())
          .isBetween(1000, 1100);
    }
  }

  /** The fragment's 8 s of video precede its sound. */
  @Test
  void keepsTheSoundOfALongFragmentInALocalPlaylist() throws IOException {
    Path playlist =
        TestVideos.createVideo(
            directory.resolve("match.m3u8"),
            NumberedVideo.formatSource(8, 0)
                + "-hls_time 8 -hls_segment_type fmp4 -hls_playlist_type vod");
    try (Pipeline pipeline =
        new Pipeline(
            new CameraInput(playlist.toString(), null, false).resolveInput(),
            TestVideos.SMALL_FORMAT)) {
      Recording recording =
          Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 9);

      assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording)))
          .isEqualTo("#.".repeat(8));
      assertThat(pipeline.findLoss()).isNull();
    }
  }

  @Test
  void expandsAnInheritedTemplateAgainstEachBaseUrl() throws IOException {
    String period =
        """
        <Period duration='PT7S'><BaseURL>../video/</BaseURL>
          <SegmentTemplate timescale='10' startNumber='9' initialization='$RepresentationID$.init'/>
          <AdaptationSet mimeType='video/mp4'>
            <SegmentTemplate media='$Bandwidth$-$Number%03d$-$Time$$$'>
              <SegmentTimeline><S d='10' r='1'/><S t='30' d='20' r='-1'/></SegmentTimeline>
            </SegmentTemplate>
            <Representation id='hd' bandwidth='5'><BaseURL>top/</BaseURL></Representation>
          </AdaptationSet>
        </Period>""";

    assertThat(
            splitManifest(period)
                .get(0)
                .renditions()
                .get(0)
                .playlist()
                .formatPlaylist()
                .replace("http://user:secret@host/video/top/", "")
                .lines())
        .filteredOn(line -> line.matches("[^#].*|.*MAP.*"))
        .containsExactly(
            "#EXT-X-MAP:URI=\"hd.init\"", "5-009-0$", "5-010-10$", "5-011-30$", "5-012-50$");
  }

  @ParameterizedTest
  @ValueSource(strings = {"file:/match.mp4", "concat:a|b", "a&#10;file:/match.mp4"})
  void refusesARemoteManifestThatNamesALocalFile(String url) {
    String period =
        "<Period duration='PT1S'><AdaptationSet contentType='video'><Representation><BaseURL>%s</BaseURL></Representation></AdaptationSet></Period>";

    assertThatThrownBy(() -> splitManifest(period.formatted(url)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("URL");
  }

  private List<PlaylistPart> splitManifest(String periods) throws IOException {
    return DashSplitter.splitRecording(
        Input.ofFile("manifest", true, List.of(), directory),
        new Manifest(
            "http://user:secret@host/match/index.mpd?a=b",
            formatManifest(periods).getBytes(StandardCharsets.UTF_8),
            false));
  }

  /** Publishes {@code manifest} through a redirect. */
  private void assertBothParts(Path manifest) throws IOException {
    try (TestFileServer server = new TestFileServer(directory)) {
      String url = server.getUrl(directory.resolve("moved").resolve(manifest.getFileName()));
      Path output = TestVideos.saveRecording(directory, TestVideos.publishRecording(url));

      assertThat(NumberedVideo.readFrameIndexes(output))
          .hasSizeLessThan(64)
          .containsSubsequence(IntStream.range(0, 60).mapToObj(index -> index % 30).toList());
      assertThat(NumberedVideo.describeTone(output)).startsWith("#####.....#####.....");
    }
  }

  private Path createPart(String name, String options) throws IOException {
    return TestVideos.createVideo(
        Files.createDirectory(directory.resolve(name)).resolve("part"),
        NumberedVideo.formatSource(1, 0) + options);
  }

  private String readSegments(Path playlist) throws IOException {
    String prefix = playlist.getParent().getFileName() + "/";
    return Files.readAllLines(playlist).stream()
        .filter(line -> line.matches("[^#].*|#EXTINF.*|#EXT-X-(MAP|BYTERANGE|KEY).*"))
        .map(
            line ->
                line.startsWith("#") ? line.replace("URI=\"", "URI=\"" + prefix) : prefix + line)
        .collect(Collectors.joining("\n"));
  }

  private static String readPeriod(Path manifest) throws IOException {
    return "<Period duration='PT1S'><BaseURL>%s/</BaseURL>%s</Period>"
        .formatted(
            manifest.getParent().getFileName(),
            Files.readString(manifest).split("</?Period[^>]*>", -1)[1]);
  }

  private static String formatManifest(String periods) {
    return "<MPD xmlns='urn:mpeg:dash:schema:mpd:2011' type='static'>" + periods + "</MPD>";
  }
}
