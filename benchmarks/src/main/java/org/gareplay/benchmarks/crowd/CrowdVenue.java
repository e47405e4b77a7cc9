package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/** The venue file and keys of a run, and HTTP requests to its servers. */
final class CrowdVenue {
  static final int ORIGIN_COUNT = 3;
  static final int EDGES_PER_SECTOR = 2;
  static final int PHONES_PER_BLOCK = 100;
  private static final int FIRST_ORIGIN_PORT = 7000;
  private static final int FIRST_EDGE_PORT = 7100;
  private static final int RING_COUNT = 5;

  final Path directory;
  final KeyDirectory keys;
  final VenueFile file;
  private final HttpClient client;

  /** Opens a directory that {@link #createVenue} has filled. */
  CrowdVenue(Path directory) throws IOException {
    this.directory = directory;
    keys = new KeyDirectory(directory.resolve("keys"));
    file = VenueFile.readFile(directory.resolve("venue.json"));
    client = keys.createHttpClient();
  }

  /**
   * Writes {@code venue.json} and {@code keys}. Each list of hosts is repeated as often as its
   * servers need.
   *
   * @param blocks ordered by sector; no sector may be larger than the first
   */
  static CrowdVenue createVenue(
      Path directory,
      List<VenueFile.Block> blocks,
      List<String> originHosts,
      List<String> edgeHosts)
      throws IOException {
    int sectorCount = blocks.get(blocks.size() - 1).sector() + 1;
    int blocksPerSector = (int) blocks.stream().filter(block -> block.sector() == 0).count();
    VenueFile file =
        new VenueFile(
            VenueFile.VERSION,
            new VenueFile.Radio(40, 54, 15),
            // 20 downloaders per block allow the maximum of five heads.
            new VenueFile.Tower(EDGES_PER_SECTOR, 10 * blocksPerSector, 20 * blocksPerSector),
            createNodes(originHosts, ORIGIN_COUNT, FIRST_ORIGIN_PORT),
            createNodes(edgeHosts, EDGES_PER_SECTOR * sectorCount, FIRST_EDGE_PORT),
            blocks);
    file.writeFile(Files.createDirectories(directory).resolve("venue.json"));
    KeyGenerator.generateKeys(
        directory.resolve("keys"),
        Stream.concat(originHosts.stream(), edgeHosts.stream()).distinct().toList());
    return new CrowdVenue(directory);
  }

  private static List<VenueFile.Node> createNodes(List<String> hosts, int count, int firstPort) {
    if (hosts.size() > count) {
      throw new IllegalArgumentException(
          "got %d hosts for %d servers: %s".formatted(hosts.size(), count, hosts));
    }
    return IntStream.range(0, count)
        .mapToObj(
            id -> {
              int port = firstPort + id;
              int fanPort = firstPort == FIRST_ORIGIN_PORT ? port + 2000 : 0;
              return new VenueFile.Node(hosts.get(id % hosts.size()), port, port + 1000, fanPort);
            })
        .toList();
  }

  /** Returns blocks of 6 by 7.5 m in rings. A small venue is an arc of a 40,000-seat bowl. */
  static List<VenueFile.Block> createBowl(int phoneCount, int phonesPerSector) {
    int blockCount = countBlocks(phoneCount);
    int blocksPerSector = countBlocks(phonesPerSector);
    double columnCount = Math.max(80, Math.ceil((double) blockCount / RING_COUNT));
    List<VenueFile.Block> blocks = new ArrayList<>();
    for (int block = 0; block < blockCount; block++) {
      int column = block / RING_COUNT;
      double angle = 2 * Math.PI * column / columnCount;
      double radiusM = 6 * columnCount / (2 * Math.PI) + 7.5 * (block % RING_COUNT + 0.5);
      blocks.add(
          new VenueFile.Block(
              radiusM * Math.cos(angle), radiusM * Math.sin(angle), block / blocksPerSector));
    }
    return blocks;
  }

  /** Throws unless {@code phoneCount} phones fill whole blocks. */
  static int countBlocks(int phoneCount) {
    if (phoneCount <= 0 || phoneCount % PHONES_PER_BLOCK != 0) {
      throw new IllegalArgumentException(
          "phone count must be a positive multiple of 100, got " + phoneCount);
    }
    return phoneCount / PHONES_PER_BLOCK;
  }

  OptionalInt findLeader() throws IOException, InterruptedException {
    for (int id = 0; id < ORIGIN_COUNT; id++) {
      byte[] status = fetchResource(file.origins().get(id), "/api/v1/status");
      if (status != null
          && Json.MAPPER.readTree(status).at("/replica/role").asText().equals("LEADER")) {
        return OptionalInt.of(id);
      }
    }
    return OptionalInt.empty();
  }

  /** Returns null unless {@code node} answers with status 200. */
  byte @Nullable [] fetchResource(VenueFile.Node node, String path) throws InterruptedException {
    try {
      HttpRequest request =
          HttpRequest.newBuilder(node.getHttpAddress().toHttpUri().resolve(path))
              .header("Authorization", "Bearer " + keys.readToken(Role.ADMIN))
              .timeout(Duration.ofSeconds(10))
              .build();
      HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
      return response.statusCode() == 200 ? response.body() : null;
    } catch (IOException e) {
      return null;
    }
  }
}
