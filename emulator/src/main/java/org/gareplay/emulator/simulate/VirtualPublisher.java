package org.gareplay.emulator.simulate;

import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.StreamSettings;
import org.gareplay.server.publisher.Publisher;
import org.gareplay.server.publisher.PublisherHost;

/** The publisher of one stream. Its spool disk syncs as fast as the origin's does initially. */
final class VirtualPublisher extends VirtualServer<Publisher>
    implements PublisherHost, AutoCloseable {
  private final Backbone backbone;
  private final int serverId;
  private final long fsyncUs;
  private final long seed;
  private final SimulatedDisk disk = new SimulatedDisk();

  VirtualPublisher(Backbone backbone, int serverId, Scenario scenario) {
    super(serverId);
    this.backbone = backbone;
    this.serverId = serverId;
    fsyncUs = Math.round(1000 * scenario.origin().fsyncMs());
    seed = scenario.createRandom("publisher", serverId).nextLong();
  }

  /** The spool keeps unsynced writes, as when only the process dies, so no capture is undone. */
  void startPublisher(long timeUs, StreamSettings stream) {
    startProcess(
        timeUs,
        serverTimeUs ->
            new Publisher(
                stream.name(), stream.getFormat(), backbone.replicas.size(), seed, this, disk));
  }

  @Override
  void onTimer(Publisher publisher, long serverTimeUs) {
    publisher.onTimer(serverTimeUs);
  }

  @Override
  long getNextTimerUs(Publisher publisher) {
    return publisher.getNextTimerUs();
  }

  @Override
  public void sendToOrigin(int replicaId, byte[] message) {
    if (!canReachReplica(replicaId)) {
      return;
    }
    sendMessage(
        backbone.replicas.get(replicaId),
        (origin, nowUs) -> origin.onPublisherMessage(nowUs, serverId, message));
  }

  @Override
  public void requestDiskSync() {
    scheduleInput(
        getNowUs() + fsyncUs,
        (publisher, nowUs) -> {
          disk.completeSync();
          publisher.onDiskSynced(nowUs);
        });
  }

  @Override
  public void close() {
    disk.close();
  }
}
