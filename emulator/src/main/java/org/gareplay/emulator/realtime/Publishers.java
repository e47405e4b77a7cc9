package org.gareplay.emulator.realtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;

/** The publishers of the scenario's streams, which run in the medium's process. */
final class Publishers implements AutoCloseable {
  private final VenueFile venue;
  private final KeyDirectory keys;
  private final Path workDirectory;
  private final boolean isEnabled;
  private final Map<Integer, PublisherClient> clients = new ConcurrentHashMap<>();
  private final Map<Integer, Set<Integer>> unreachableReplicas = new ConcurrentHashMap<>();

  /** Creates publishers that discard their video unless {@code isEnabled}. */
  Publishers(VenueFile venue, KeyDirectory keys, Path workDirectory, boolean isEnabled) {
    this.venue = venue;
    this.keys = keys;
    this.workDirectory = workDirectory;
    this.isEnabled = isEnabled;
  }

  /** Starts a publisher unless it is running. */
  void startPublisher(int streamIndex, StreamSettings stream) {
    if (!isEnabled || clients.containsKey(streamIndex)) {
      return;
    }
    try {
      PublisherClient client =
          PublisherClient.start(
              venue,
              keys,
              stream.name(),
              stream.getFormat(),
              workDirectory.resolve("spool-" + streamIndex),
              manifest -> {});
      client.setUnreachableReplicas(unreachableReplicas.getOrDefault(streamIndex, Set.of()));
      clients.put(streamIndex, client);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void stopPublisher(int streamIndex) {
    Optional.ofNullable(clients.remove(streamIndex)).ifPresent(PublisherClient::close);
  }

  void setUnreachableReplicas(int streamIndex, Set<Integer> replicaIds) {
    unreachableReplicas.put(streamIndex, replicaIds);
    Optional.ofNullable(clients.get(streamIndex))
        .ifPresent(client -> client.setUnreachableReplicas(replicaIds));
  }

  void addChunk(int streamIndex, CaptureChunk chunk, boolean endOfFeed, long ageUs) {
    Optional.ofNullable(clients.get(streamIndex))
        .ifPresent(client -> client.addChunk(chunk, endOfFeed, ageUs));
  }

  @Override
  public void close() {
    List.copyOf(clients.keySet()).forEach(this::stopPublisher);
  }
}
