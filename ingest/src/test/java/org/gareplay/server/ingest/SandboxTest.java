package org.gareplay.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class SandboxTest {
  @TempDir Path directory;

  @BeforeEach
  void assumeLandlock() throws IOException {
    assumeThat(InstalledProgram.getProgram("ffmpeg").findConfinable()).isPresent();
  }

  @Test
  void readsOnlyItsInputAndWritesNothing() throws IOException {
    Path input = Files.writeString(directory.resolve("input"), "video");
    Path key = Files.writeString(directory.resolve("key"), "secret");
    String script = "cat %1$s %2$s; echo changed > %1$s; rm %2$s".formatted(input, key);
    assertThat(runConfinedShell("-c", script, "file:" + input))
        .startsWith("video")
        .doesNotContain("secret");
    assertThat(input).hasContent("video");
    assertThat(key).exists();
  }

  /** The playlist stands for an exploit: uploads themselves admit no such format. */
  @Test
  void confinesTheProbeAndTheDecoderOfAnUntrustedInput() throws IOException {
    TestVideos.createVideo(directory.resolve("private.mp4"), "-f lavfi -i testsrc2=s=64x36:d=0.2");
    Path playlist =
        Files.writeString(
            directory.resolve("playlist"), "ffconcat version 1.0\nfile private.mp4\n");
    assertThat(VideoProbe.probeInput(Input.ofFile("input", true, List.of(), playlist)).width())
        .isEqualTo(64);
    Input untrusted = Input.ofFile("input", false, List.of(), playlist);
    assertThatThrownBy(() -> VideoProbe.probeInput(untrusted))
        .isInstanceOf(InvalidVideoException.class);
    try (Decoder decoder = new Decoder(untrusted, TestVideos.SMALL_FORMAT)) {
      assertThatThrownBy(decoder::readFrame).isInstanceOf(InvalidVideoException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"exec", "nice"})
  void confinesWhatAWrapperScriptRuns(String launcher) throws IOException {
    Executable installed = Executable.resolveProgram("ffprobe");
    Path program = Files.copy(Path.of(installed.path()), directory.resolve("real ffprobe"));
    String libraries =
        installed.mappedFiles().stream()
            .filter(file -> file.contains("libavformat"))
            .map(file -> Path.of(file).resolveSibling("").toString())
            .collect(Collectors.joining());
    Path wrapper =
        Files.writeString(
            directory.resolve("wrapper"),
            "#!/bin/sh\nexport LD_LIBRARY_PATH='%s'\n%s '%s' -hide_banner \"$@\"\n"
                .formatted(libraries, launcher, program));
    assertThat(wrapper.toFile().setExecutable(true)).isTrue();
    Path video =
        TestVideos.createVideo(
            directory.resolve("video.mp4"), "-f lavfi -i testsrc2=s=64x36:d=0.2");

    assertThat(runConfinedProbe(wrapper, "file:" + video)).isNull();
    assertThat(runConfinedProbe(wrapper, video.toString())).contains("Permission denied");

    Files.move(program, directory.resolve("upgraded ffprobe"));
    Files.writeString(
        wrapper, Files.readString(wrapper).replace("real ffprobe", "upgraded ffprobe"));
    assertThat(runConfinedProbe(wrapper, "file:" + video)).isNull();
  }

  @Test
  void runsOneTrialForConcurrentCallers() throws Exception {
    Path wrapper = createCountingWrapper("single");
    InstalledProgram.getProgram(wrapper.toString()).findConfinable();
    Path sharedWrapper = createCountingWrapper("shared");
    Callable<Object> call = InstalledProgram.getProgram(sharedWrapper.toString())::findConfinable;
    ExecutorService threads = Executors.newCachedThreadPool();

    threads.invokeAll(Collections.nCopies(8, call));
    threads.shutdown();

    assertThat(directory.resolve("shared.log"))
        .hasSameTextualContentAs(directory.resolve("single.log"));
  }

  private Path createCountingWrapper(String name) throws IOException {
    Path wrapper =
        Files.writeString(
            directory.resolve(name), "#!/bin/sh\necho run >> \"$0.log\"\nexec ffprobe \"$@\"\n");
    assertThat(wrapper.toFile().setExecutable(true)).isTrue();
    return wrapper;
  }

  /** The probe waits for its standard input, like a process that gets no CPU. */
  @Test
  void doesNotBlameTheInputForAProcessThatDoesNotRun() throws IOException {
    try (FfmpegProcess process = startIdleProbe().setTimeout(Duration.ofSeconds(1))) {
      assertThatThrownBy(() -> process.checkExit(createUntrustedInput()))
          .isInstanceOf(ProcessFailedException.class);
    }
  }

  @Test
  void doesNotBlameTheInputForASignal() throws IOException {
    try (FfmpegProcess process = startIdleProbe()) {
      process.killProcess();

      assertThatThrownBy(() -> process.checkExit(createUntrustedInput()))
          .isInstanceOf(ProcessFailedException.class);
    }
  }

  @Test
  void blamesTheInputForItsCpuTime() throws IOException {
    List<String> endless = FfmpegProcess.formatArguments("-f lavfi -i testsrc2 -f null -");
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", endless, true, line -> {}, () -> {})) {
      process.setTimeout(Duration.ofMillis(500));

      assertThatThrownBy(() -> process.checkExit(createUntrustedInput()))
          .isInstanceOf(InvalidVideoException.class)
          .hasMessageContaining("CPU time");
    }
  }

  private FfmpegProcess startIdleProbe() throws IOException {
    return new FfmpegProcess("ffprobe", List.of("pipe:0"), true, line -> {}, () -> {});
  }

  private Input createUntrustedInput() {
    return Input.ofFile("input", false, List.of(), directory.resolve("input"));
  }

  private static String runConfinedProbe(Path program, String url) throws IOException {
    try (FfmpegProcess process =
        new FfmpegProcess(program.toString(), List.of(url), true, line -> {}, () -> {})) {
      return process.awaitFailure();
    }
  }

  private static String runConfinedShell(String... arguments) throws IOException {
    Executable shell =
        new Executable("/bin/sh", List.of("sh"), List.of("PATH=/bin:/usr/bin"), List.of());
    return new String(
        Sandbox.confineCommand(shell, List.of(arguments))
            .redirectErrorStream(true)
            .start()
            .getInputStream()
            .readAllBytes(),
        UTF_8);
  }
}
