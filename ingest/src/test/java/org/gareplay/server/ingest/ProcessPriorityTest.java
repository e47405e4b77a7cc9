package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ProcessPriorityTest {
  private static final int NICENESS_FIELD_INDEX = 18;

  @Test
  void shouldLowerOnlyTheProcessesOfOneThreadAndItsChildren() throws Exception {
    int normalNiceness = measureNiceness();

    int lowestNiceness =
        callInNewThread(
            () -> {
              ProcessPriority.LOWEST.applyToCurrentThread();
              return callInNewThread(ProcessPriorityTest::measureNiceness);
            });

    assertThat(lowestNiceness).isEqualTo(19).isGreaterThan(normalNiceness);
    assertThat(measureNiceness()).isEqualTo(normalNiceness);
  }

  private static int callInNewThread(Callable<Integer> action) throws Exception {
    FutureTask<Integer> task = new FutureTask<>(action);
    new Thread(task).start();
    return task.get();
  }

  private static int measureNiceness() throws IOException {
    String source = "sine=frequency=" + (System.nanoTime() % 1_000_000 + 1);
    try (FfmpegProcess process =
        new FfmpegProcess(
            "ffmpeg", FfmpegProcess.formatArguments("-f lavfi -i %s -f wav pipe:1", source))) {
      assertThat(process.getStandardOutput().readNBytes(4)).asString().isEqualTo("RIFF");
      long processId =
          ProcessHandle.current()
              .children()
              .filter(child -> child.info().commandLine().orElse("").contains(source))
              .findFirst()
              .orElseThrow()
              .pid();
      String status = Files.readString(Path.of("/proc/" + processId + "/stat"));
      return Integer.parseInt(status.split(" ", -1)[NICENESS_FIELD_INDEX]);
    }
  }
}
