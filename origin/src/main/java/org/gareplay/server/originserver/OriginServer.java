package org.gareplay.server.originserver;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.ClipRoutes;
import org.gareplay.server.api.MomentRoutes;
import org.gareplay.server.api.MomentWarmUp;
import org.gareplay.server.api.OperatorRoutes;
import org.gareplay.server.api.SegmentReader;
import org.gareplay.server.api.StreamRoutes;
import org.gareplay.server.api.TicketRoutes;
import org.gareplay.server.fancamera.FeedRoutes;
import org.gareplay.server.fancamera.WithheldRoutes;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.VenueFile;
import org.gareplay.server.upload.UploadRoutes;

/** An origin process: one replica and its HTTP API. */
public final class OriginServer implements AutoCloseable {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(6);

  private final OriginReplica replica;
  private final HttpService http;
  private final ApiRouter router;
  private final FeedRoutes feeds;
  private final UploadRoutes uploads;

  private OriginServer(OriginOptions options, OriginReplica replica) throws IOException {
    this.replica = replica;
    // The replica has locked its data directory, so these files belong to a process that ended.
    Path temporaryDirectory = options.getTemporaryDirectory();
    Directories.deleteRecursively(temporaryDirectory);
    Files.createDirectory(temporaryDirectory);
    feeds = new FeedRoutes(replica);
    SegmentReader downloads = new SegmentReader(replica);
    VenueFile.Node node = options.venue().origins().get(options.replicaId());
    http =
        new HttpService(
            node.getHttpAddress(),
            node.fanPort(),
            options.keys(),
            config -> config.http.prefer405over404 = true);
    router = new ApiRouter(http, replica);
    feeds.addRoutes(router);
    new WithheldRoutes(replica).addRoutes(router);
    new StreamRoutes(replica, downloads).addRoutes(router);
    new ClipRoutes(replica).addRoutes(router);
    new MomentRoutes(replica).addRoutes(router);
    new OperatorRoutes(replica).addRoutes(router);
    new PreviewRoutes(replica, feeds, downloads, temporaryDirectory).addRoutes(router);
    uploads = new UploadRoutes(replica);
    uploads.addRoutes(router);
    new TicketRoutes(replica).addRoutes(router);
    addServerRoutes();
    new OriginMetrics(http.getRegistry(), replica).registerMeters();
    http.setHealthCheck(() -> replica.getStatus().problem() == null);
    MomentWarmUp.encodeSample();
    http.start();
  }

  /** Returns once both ports are bound. Does not wait for the peers. */
  public static OriginServer start(OriginOptions options) throws IOException {
    OriginReplica replica = OriginReplica.start(options);
    try {
      return new OriginServer(options, replica);
    } catch (IOException | RuntimeException e) {
      replica.close();
      throw e;
    }
  }

  private void addServerRoutes() throws IOException {
    router.addMonitorRoute("status", context -> context.json(replica.getStatus()));
    router.addOperatorRoute(
        "POST keys/rotate",
        context -> {
          byte[] privateKey = new byte[Ed25519.SECRET_KEY_SIZE];
          Ed25519.generatePrivateKey(new SecureRandom(), privateKey);
          int keyIndex =
              Integer.parseInt(replica.executeCommand(new Command.RotateKey(privateKey)));
          context.json(
              Map.of(
                  "key_index",
                  keyIndex,
                  "public_key",
                  HexFormat.of().formatHex(SignedRecord.derivePublicKey(privateKey))));
        });
    try (InputStream input = OriginServer.class.getResourceAsStream("openapi.yaml")) {
      http.addPublicFile(
          "/openapi.yaml", "application/yaml", Objects.requireNonNull(input).readAllBytes());
    }
  }

  public OriginReplica getReplica() {
    return replica;
  }

  public int getHttpPort() {
    return http.getPort();
  }

  public FeedRoutes getFeeds() {
    return feeds;
  }

  public List<String> listRoutes() {
    return router.listRoutes();
  }

  /** Lets running requests finish, then stops the replica. */
  @Override
  public synchronized void close() {
    long deadlineNs = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    router.drainRequests(SHUTDOWN_TIMEOUT);
    uploads.drainPieces(deadlineNs);
    uploads.close();
    feeds.close();
    http.close();
    replica.close();
  }
}
