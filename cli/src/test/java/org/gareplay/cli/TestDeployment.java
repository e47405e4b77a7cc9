package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.TestPorts;
import org.gareplay.server.transport.VenueFile;

/** The venue file and keys of one origin replica. The host name makes every link use TLS. */
final class TestDeployment {
  record Result(int exitCode, String output, String error) {}

  private final Path directory;
  private final KeyDirectory keys;
  private final VenueFile venue;

  TestDeployment(Path directory) throws IOException {
    this(directory, 1);
  }

  TestDeployment(Path directory, int blockCount) throws IOException {
    this.directory = directory;
    keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of("localhost"));
    venue =
        new VenueFile(
            1,
            new VenueFile.Radio(20, 54, 15),
            new VenueFile.Tower(1, 100, 25),
            List.of(
                new VenueFile.Node("localhost", TestPorts.reservePort(), TestPorts.reservePort())),
            List.of(new VenueFile.Node("localhost", 0, 0)),
            IntStream.range(0, blockCount)
                .mapToObj(x -> new VenueFile.Block(10 * x, 0, 0))
                .toList());
    venue.writeFile(directory.resolve("venue.json"));
  }

  /** Returns once the replica has applied its log. */
  OriginServer startOrigin(Path dataDirectory) throws IOException, InterruptedException {
    OriginServer server =
        OriginServer.start(
            new OriginOptions(
                venue, keys, 0, dataDirectory, 2000, StartMode.NORMAL, OriginOptions.Hooks.NONE));
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (server.getReplica().getStatus().problem() != null) {
      assertThat(deadlineNs - System.nanoTime()).as("time left for the start").isPositive();
      Thread.sleep(20);
    }
    return server;
  }

  /** Runs a command with this deployment's {@code --venue} and {@code --keys}. */
  Result runCommand(String... words) {
    List<String> arguments = new ArrayList<>(List.of(words));
    arguments.addAll(
        List.of("--venue=" + directory.resolve("venue.json"), "--keys=" + keys.path()));
    return runPlainCommand(arguments.toArray(String[]::new));
  }

  static Result runPlainCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(arguments);
    return new Result(exitCode, output.toString(), error.toString());
  }
}
