package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A live source has sent all its bytes, so a pause of this host must not lose sound. Each pack of
 * its video holds over half a second of pictures, and precedes their audio.
 */
@Timeout(60)
class SlowDecoderTest {
  /** Exceeds the 150 ms after which a source's audio may be absent. */
  private static final long PAUSE_NS = 200_000_000;

  private static final int PACK_BYTES = 2048;

  @TempDir Path directory;

  @Test
  void keepsSoundIfThePipelinePausesAtTheFirstPicture() throws IOException {
    checkSound(/* decoderPaused= */ false);
  }

  @Test
  void keepsSoundIfTheDecoderPausesBeforeEachPack() throws IOException {
    checkSound(/* decoderPaused= */ true);
  }

  private void checkSound(boolean decoderPaused) throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("source"),
            NumberedVideo.formatSource(3, 0) + "-c:a mp2 -b:a 32k -output_ts_offset 1 -f mpeg");
    Input input = Input.ofStream("camera", true, Input.LOW_DELAY_OPTIONS, "tcp://camera");
    try (Source source =
        new ByteStreamSource(input, ByteConnection.ofStream(Files.newInputStream(file)))) {
      Part part = new PausingPart(Objects.requireNonNull(source.readPart()), decoderPaused);
      assertThat(source.readPart()).isNull();

      try (Pipeline pipeline =
          new Pipeline(
              input,
              Source.ofParts(List.of(part)),
              TestVideos.SMALL_FORMAT,
              new RepeatFilter(),
              null,
              false)) {
        Recording recording =
            Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 9);

        assertThat(NumberedVideo.describeTone(TestVideos.saveRecording(directory, recording)))
            .startsWith("#####.....".repeat(3));
      }
    }
  }

  private static void pauseThread() {
    try {
      Pacer.sleepUntil(System.nanoTime() + PAUSE_NS);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class PausingPart implements Part {
    private final Part part;
    private final boolean decoderPaused;
    private boolean released;

    PausingPart(Part part, boolean decoderPaused) {
      this.part = part;
      this.decoderPaused = decoderPaused;
    }

    @Override
    public Input getInput() {
      return part.getInput();
    }

    @Override
    public @Nullable InputStream openContent() throws IOException {
      InputStream content = part.openContent();
      return !decoderPaused
          ? content
          : new FilterInputStream(content) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              pauseThread();
              return super.read(buffer, offset, Math.min(length, PACK_BYTES));
            }
          };
    }

    /** The pipeline's thread calls this for each picture. */
    @Override
    public void releaseContent() {
      if (!released && !decoderPaused) {
        pauseThread();
      }
      released = true;
    }

    @Override
    public boolean hasAudioAfter(long pictureUs) {
      return part.hasAudioAfter(pictureUs);
    }
  }
}
