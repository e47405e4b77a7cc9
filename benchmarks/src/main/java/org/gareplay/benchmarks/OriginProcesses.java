package org.gareplay.benchmarks;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;

/** Three origin processes of the built launcher, in a temporary directory. */
final class OriginProcesses implements AutoCloseable {
  private static final String LAUNCHER =
      Path.of("target/launcher/bin/gareplay").toAbsolutePath().toString();

  final Path directory = Files.createTempDirectory("gareplay-benchmark");
  final KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
  private final HttpClient client;
  final Process[] processes = new Process[3];
  final VenueFile venue;

  /** A host name, unlike a loopback address, makes the replicas use TLS. */
  OriginProcesses(String host) throws IOException {
    List<VenueFile.Node> nodes = new ArrayList<>();
    for (int id = 0; id < 4; id++) {
      try (ServerSocket messagePort = new ServerSocket(0);
          ServerSocket httpPort = new ServerSocket(0)) {
        nodes.add(new VenueFile.Node(host, messagePort.getLocalPort(), httpPort.getLocalPort()));
      }
    }
    venue =
        new VenueFile(
            1,
            new VenueFile.Radio(20, 54, 15),
            new VenueFile.Tower(1, 100, 25),
            nodes.subList(0, 3),
            nodes.subList(3, 4),
            List.of(new VenueFile.Block(0, 0, 0)));
    venue.writeFile(directory.resolve("venue.json"));
    KeyGenerator.generateKeys(keys.path(), List.of(host));
    client = keys.createHttpClient();
  }

  String issueTicket(int phoneId) throws IOException {
    return Ticket.issueTicket(keys.readTicketSecret(), phoneId, 0).toToken();
  }

  void startReplicas(int... ids) throws Exception {
    for (int id : ids) {
      if (processes[id] != null) {
        processes[id].destroyForcibly().waitFor();
      }
    }
    for (int id : ids) {
      processes[id] = startCommand("origin --id " + id + " --data origin-" + id);
    }
    for (int id : ids) {
      while (true) {
        try {
          sendRequest(id, "GET /healthz", new byte[0]);
          break;
        } catch (IOException e) {
          if (processes[id].waitFor(20, TimeUnit.MILLISECONDS)) {
            throw e;
          }
        }
      }
    }
  }

  /** Sends SIGTERM to all replicas together, so that they seal their logs. */
  void stopReplicas() throws InterruptedException {
    Arrays.stream(processes).forEach(Process::destroy);
    for (Process process : processes) {
      process.waitFor();
    }
  }

  Process startCommand(String command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(LAUNCHER).directory(directory.toFile());
    builder.command().addAll(List.of(command.split(" ")));
    builder.environment().putIfAbsent("GAREPLAY_LOG_LEVEL", "error");
    return builder
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  byte[] sendRequest(int index, String route, byte[] body)
      throws IOException, InterruptedException {
    return sendRequest(index, route, keys.readToken(Role.ADMIN), body);
  }

  byte[] sendRequest(int index, String route, String token, byte[] body)
      throws IOException, InterruptedException {
    String[] parts = route.split(" ", -1);
    URI uri =
        venue
            .origins()
            .get(index % 3)
            .getHttpAddress()
            .toHttpUri()
            .resolve("/api/v1/")
            .resolve(parts[1]);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", "Bearer " + token)
            .method(parts[0], HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    if (response.statusCode() >= 300) {
      throw new IOException(route + ": " + new String(response.body(), StandardCharsets.UTF_8));
    }
    return response.body();
  }

  @Override
  public void close() throws IOException {
    for (Process process : processes) {
      if (process != null) {
        process.destroyForcibly().onExit().join();
      }
    }
    Directories.deleteRecursively(directory);
  }
}
