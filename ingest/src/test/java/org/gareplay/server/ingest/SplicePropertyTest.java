package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ShortBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gareplay.server.ingest.SplicedSource.Container;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A spliced recording gives every frame and all its sound, or an error; a well-formed one gives no
 * error. {@code -Dsplice.seeds=FIRST-LAST} selects other seeds than one per container.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT)
class SplicePropertyTest {
  private static final int SAMPLE_RATE = 16_000;

  /** 10 ms, in which the tones are orthogonal. */
  private static final int WINDOW_SAMPLE_COUNT = SAMPLE_RATE / 100;

  private static final int MAX_SLOT_COUNT = 45;

  /** Of a slot's ten windows, one may span its start or its end. */
  private static final int MIN_WINDOW_COUNT = 9;

  /** A container without an edit list shifts the sound by its encoder's delay. */
  private static final int MIN_EDGE_WINDOW_COUNT = 4;

  @TempDir Path directory;

  static LongStream listSeeds() {
    String[] range =
        System.getProperty("splice.seeds", "0-" + (Container.values().length - 1)).split("-", -1);
    return LongStream.rangeClosed(
        Long.parseLong(range[0]), Long.parseLong(range[range.length - 1]));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  // MPEG-PS: a change of size, splices within a group, and a short pause after which sound leads.
  // MPEG-TS: video on the PID of sound.
  @ValueSource(longs = {66, 274, 885, 2666, 1508})
  void savesEverythingOrFails(long seed) throws IOException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Container container = List.of(Container.values()).get((int) (seed % Container.values().length));
    SplicedSource source = new SplicedSource(container, random, directory);
    boolean remote = random.nextInt(4) < (container.isSegmented() ? 3 : 1);
    boolean uploaded = !remote && container.isUploadable() && random.nextBoolean();
    String description =
        "seed %s, %s: %s".formatted(seed, remote ? "URL" : uploaded ? "upload" : "file", source);
    Recording recording;
    try (TestFileServer server = new TestFileServer(directory)) {
      recording =
          uploaded
              ? TestVideos.normaliseUpload(source.getFile())
              : TestVideos.publishRecording(
                  remote ? server.getUrl(source.getFile()) : source.getFile().toString());
    } catch (IOException e) {
      assertThat(source.isWellFormed() && !(remote && container.repeatsHeader()))
          .as("%s fails with %s", description, e)
          .isFalse();
      return;
    }

    Path output = TestVideos.saveRecording(directory, recording);
    List<Integer> frames = NumberedVideo.readFrameIndexes(output).stream().distinct().toList();
    assertThat(frames).as(description).isEqualTo(source.getFrames());
    List<Integer> windows = identifyTones(output);
    assertThat(source.getTones())
        .as("%s has the tones %s", description, windows)
        .allMatch(
            slot ->
                windows.stream().filter(slot::equals).count()
                    >= (source.isEdge(slot) ? MIN_EDGE_WINDOW_COUNT : MIN_WINDOW_COUNT));
  }

  /** Returns the slot of the loudest tone in each window that has sound. */
  private static List<Integer> identifyTones(Path file) throws IOException {
    ShortBuffer samples =
        ByteBuffer.wrap(TestVideos.convertVideo(file, "-vn -ac 1 -ar " + SAMPLE_RATE + " -f s16be"))
            .asShortBuffer();
    return IntStream.range(0, samples.limit() / WINDOW_SAMPLE_COUNT)
        .mapToObj(index -> samples.slice(index * WINDOW_SAMPLE_COUNT, WINDOW_SAMPLE_COUNT))
        .flatMap(
            window ->
                IntStream.range(0, MAX_SLOT_COUNT)
                    .boxed()
                    .max(Comparator.comparingDouble(slot -> measureAmplitude(window, slot)))
                    .filter(slot -> measureAmplitude(window, slot) > 1000)
                    .stream())
        .toList();
  }

  private static double measureAmplitude(ShortBuffer window, int slot) {
    double step = 2 * Math.PI * SplicedSource.getFrequencyHz(slot) / SAMPLE_RATE;
    double real = 0;
    double imaginary = 0;
    for (int index = 0; index < window.limit(); index++) {
      real += window.get(index) * Math.cos(step * index);
      imaginary += window.get(index) * Math.sin(step * index);
    }
    return 2 * Math.hypot(real, imaginary) / window.limit();
  }
}
