package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PartSequenceTest {
  @TempDir Path directory;

  @Test
  void joinsPartsWithUnrelatedTimestamps() throws IOException {
    Input first = Input.ofFile("first", true, List.of(), createPart("first", "-f mp4"));
    Path second = createPart("second", "-c:a mp2 -output_ts_offset 4 -f mpegts");
    Part piped =
        Part.ofContent(
            Input.ofStream("second", true, List.of(), Input.STANDARD_INPUT_URL),
            () -> Files.newInputStream(second));
    Source source = Source.ofParts(List.of(Part.ofInput(first), piped, Part.ofInput(first)));

    try (Pipeline pipeline =
        new Pipeline(first, source, TestVideos.SMALL_FORMAT, new RepeatFilter(), null, false)) {
      Path result =
          TestVideos.saveRecording(
              directory,
              Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 9));

      assertThat(NumberedVideo.readFrameIndexes(result))
          .isEqualTo(IntStream.range(0, 180).map(index -> index % 60).boxed().toList());
      assertThat(NumberedVideo.describeTone(result)).startsWith("#####.....".repeat(6));
    }
  }

  private Path createPart(String name, String options) throws IOException {
    return TestVideos.createVideo(
        directory.resolve(name), NumberedVideo.formatSource(2, 0) + options);
  }
}
