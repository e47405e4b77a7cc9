package org.gareplay.server.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FeedState;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.MessageServer;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.TestSockets;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class EdgeServerTest {
  private static final long MATCH_TIME_LAG_US = 600_000_000;

  @TempDir Path directory;
  private final EventLoop originLoop = EventLoops.createEventLoop("origin");
  private KeyDirectory keys;
  private VenueFile venue;
  private EdgeServer edge;
  private volatile boolean originAnswers;

  @BeforeEach
  void startEdgeWithASilentOrigin() throws IOException {
    KeyGenerator.generateKeys(directory, List.of());
    keys = new KeyDirectory(directory);
    MessageServer origin =
        MessageServer.listenForPeers(
            originLoop,
            new Address("127.0.0.1", 0),
            keys,
            Set.of(Role.EDGE),
            (connection, message) -> {
              if (originAnswers
                  && OriginMessage.parseMessage(message)
                      instanceof OriginMessage.Subscription subscription) {
                connection.sendMessage(
                    new OriginMessage.LeaderReply(
                            0,
                            subscription.heartbeat().sentUs(),
                            ServerClock.getNowUs() - MATCH_TIME_LAG_US,
                            0,
                            OriginMessage.CommitReceipt.NONE)
                        .toBytes());
              }
            });
    venue =
        new VenueFile(
            1,
            new VenueFile.Radio(20, 54, 15),
            new VenueFile.Tower(1, 100, 25),
            List.of(new VenueFile.Node("127.0.0.1", origin.getPort(), 0)),
            List.of(new VenueFile.Node("127.0.0.1", 0, 0)),
            List.of(new VenueFile.Block(0, 0, 0)));
    edge = EdgeServer.start(new EdgeServer.Options(venue, keys, 0));
  }

  @AfterEach
  void stopServers() {
    edge.close();
    EventLoops.stopEventLoop(originLoop);
  }

  @Test
  void appointsAnEnrolledPhoneAsHeadAndForgetsItWhenItDisconnects() throws Exception {
    connectOrigin();
    try (Socket socket = TestSockets.openSocket(edge.getPort())) {
      // The edge appoints only a phone that it has heard recently.
      do {
        Thread.sleep(20);
        TestSockets.writeMessages(socket, createStatus(keys.readTicketSecret()));
      } while (!(DownlinkMessage.parseMessage(TestSockets.readMessage(socket))
          instanceof DownlinkMessage.HeadAssignment));
      assertThat(sendRequest("/metrics", "none").body())
          .contains(
              "gareplay_edge_phones 1.0",
              "gareplay_edge_connections{state=\"enrolled\"} 1.0",
              "gareplay_edge_downlink_bytes_total");
    }
    while (!edge.getReport().status().clusters().isEmpty()) {
      Thread.sleep(5);
    }
  }

  @Test
  void enrolsNoUnknownTicketWithoutATimelineAndCountsAMalformedMessage() throws Exception {
    connectOrigin();
    try (Socket socket = TestSockets.openSocket(edge.getPort())) {
      TestSockets.writeMessages(socket, new byte[0], createStatus(new byte[32]));
      assertThat(DownlinkMessage.parseMessage(TestSockets.readMessage(socket)))
          .isInstanceOfSatisfying(
              DownlinkMessage.TimeReply.class,
              reply -> assertThat(reply.feed()).isEqualTo(FeedState.STALE));
      assertThat(sendRequest("/metrics", "none").body())
          .contains(
              "gareplay_edge_connections{state=\"enrolled\"} 0.0",
              "gareplay_edge_messages_malformed_total 1.0");
    }
  }

  @Test
  void statusNeedsTheMonitorTokenAndHealthNeedsTheOrigin() throws Exception {
    assertThat(sendRequest("/status", keys.readToken(Role.EDGE)).statusCode()).isEqualTo(401);
    assertThat(sendRequest("/status", keys.readToken(Role.MONITOR)).body())
        .contains("\"origin_connected\":false");
    assertThat(sendRequest("/healthz", "none").statusCode()).isEqualTo(503);
  }

  @Test
  void refusesAnEdgeIdOutsideTheVenue() {
    assertThatThrownBy(() -> new EdgeServer.Options(venue, keys, 1))
        .hasMessage("edge id must be in [0, 0], got 1");
  }

  @Test
  void takesItsTimeFromTheOriginAndReportsTheSkewOfItsWallClock() throws Exception {
    connectOrigin();
    EdgeReport report = edge.getReport();
    assertThat(System.currentTimeMillis() - report.timeMs()).isBetween(570_000L, 660_000L);
    assertThat(report.clockSkewMs()).isBetween(570_000L, 630_000L);
  }

  private void connectOrigin() throws InterruptedException {
    originAnswers = true;
    while (!edge.getReport().originConnected()) {
      Thread.sleep(5);
    }
  }

  private static byte[] createStatus(byte[] ticketSecret) {
    return new UplinkMessage.Status(
            0,
            0,
            Ticket.issueTicket(ticketSecret, 1, 0),
            0,
            0,
            100,
            true,
            new UplinkMessage.RecordVersions(0, 0, 0, 0, 0, 0, 0),
            new UplinkMessage.RadioReport(UplinkMessage.Reach.UNKNOWN, Placement.EXPECTED, 0),
            PlaybackReport.NONE,
            null)
        .toBytes();
  }

  private HttpResponse<String> sendRequest(String path, String token) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + edge.getHttpPort() + path))
            .header("Authorization", "Bearer " + token)
            .build();
    return keys.createHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
  }
}
