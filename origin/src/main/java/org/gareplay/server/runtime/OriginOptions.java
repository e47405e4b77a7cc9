package org.gareplay.server.runtime;

import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;

/**
 * The settings of an origin process.
 *
 * @param startCommand the shell command of the process, for advice to the operator
 */
public record OriginOptions(
    VenueFile venue,
    KeyDirectory keys,
    int replicaId,
    Path dataDirectory,
    int playoutDelayMs,
    StartMode startMode,
    Hooks hooks,
    String startCommand) {
  /**
   * What an emulator may replace or observe. All are called on the replica's event loop.
   *
   * @param wallClockOffsetUs the wall clock minus {@code clockUs}
   * @param publicationListener receives each committed record, again after a restart
   * @param peerLinksCut whether messages to and from the other replicas are dropped
   * @param minSyncUs the least time that a disk sync takes
   */
  public record Hooks(
      LongSupplier clockUs,
      LongSupplier wallClockOffsetUs,
      Consumer<SignedRecord> publicationListener,
      BooleanSupplier peerLinksCut,
      LongSupplier minSyncUs) {
    public static final Hooks NONE =
        new Hooks(
            ServerClock::getNowUs,
            ServerClock::getWallClockOffsetUs,
            record -> {},
            () -> false,
            () -> 0);
  }

  public OriginOptions {
    ReplicaConfig.checkReplicaId(replicaId, venue.origins().size());
  }

  /** For a replica that runs inside another program. */
  public OriginOptions(
      VenueFile venue,
      KeyDirectory keys,
      int replicaId,
      Path dataDirectory,
      int playoutDelayMs,
      StartMode startMode,
      Hooks hooks) {
    this(
        venue,
        keys,
        replicaId,
        dataDirectory,
        playoutDelayMs,
        startMode,
        hooks,
        "gareplay origin --id " + replicaId + " --data " + dataDirectory);
  }

  /** Returns the directory for files that no restart needs. Each start empties it. */
  public Path getTemporaryDirectory() {
    return dataDirectory.resolve("gareplay-tmp");
  }
}
