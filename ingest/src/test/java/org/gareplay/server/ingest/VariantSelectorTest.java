package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VariantSelectorTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0,0,true,0:1", "30,0,true,0:0", "0,30,false,0:1"})
  void leavesTheLargestVariantOnlyIfItTrailsAfterAFailure(
      int smallStartSeconds, int largeStartSeconds, boolean failed, String expectedStream)
      throws IOException {
    String master =
        "#EXTM3U\n" + createVariant(64, smallStartSeconds) + createVariant(160, largeStartSeconds);
    Path file = Files.writeString(directory.resolve("master.m3u8"), master);

    Input selected =
        VariantSelector.selectVariant(Input.ofFile("master", true, List.of(), file), failed);

    assertThat(selected.videoStream()).isEqualTo(expectedStream);
  }

  /** Returns the variant's lines in the master playlist. */
  private String createVariant(int width, int startSeconds) throws IOException {
    TestVideos.createVideo(
        directory.resolve(width + ".m3u8"),
        "-f lavfi -i color=s=%sx36:d=6 -hls_flags omit_endlist -output_ts_offset %s"
                .formatted(width, startSeconds)
            + TestVideos.H264);
    return "#EXT-X-STREAM-INF:BANDWIDTH=%1$s000\n%1$s.m3u8\n".formatted(width);
  }
}
