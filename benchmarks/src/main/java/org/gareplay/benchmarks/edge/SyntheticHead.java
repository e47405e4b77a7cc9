package org.gareplay.benchmarks.edge;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.gareplay.protocol.radio.FrameTags;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.Placement;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.transport.ServerClock;

/** The tower side of a healthy head: it enrols, sends its reports and times each live stripe. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A failed write closes the channel, which is counted.
final class SyntheticHead extends SimpleChannelInboundHandler<ByteBuf> {
  // Offsets in an encoded DownlinkMessage.Stripe. Parsing would copy every symbol, and that time
  // would count as the edge's delay.
  private static final int GENERATION_ID_OFFSET = 1;
  private static final int EDGE_TIME_OFFSET = 9;
  private static final int LIVE_FLAG_OFFSET = 17;
  private static final int OPTIONAL_FLAG_OFFSET = 18;
  private static final int QUOTA_OFFSET = 19;
  private static final byte STRIPE_TYPE_CODE =
      new DownlinkMessage.Stripe(0, 0, false, 0, List.of()).toBytes()[0];
  private static final byte ASSIGNMENT_TYPE_CODE = 4;
  private static final byte DISMISSAL_TYPE_CODE = new DownlinkMessage.Dismissal().toBytes()[0];
  private static final byte STATUS_REQUEST_TYPE_CODE =
      new DownlinkMessage.StatusRequest(0).toBytes()[0];

  private static final UplinkMessage.HeadClaim CLAIM =
      new UplinkMessage.HeadClaim(0, 0, 0, 1, false);

  /** About what a peer transmits in one heartbeat interval. */
  private static final int REPORTED_FRAME_COUNT = 10;

  private final Ticket ticket;

  /** By phone ID. With no radio to hear its peers on, it computes their tags. */
  private final IntFunction<Ticket> tickets;

  private final SyntheticOrigin origin;
  private final DeliveryStatistics statistics;
  private Map<Integer, FrameTags> tagsByPeerId = Map.of();
  private int reportedEpoch;
  private int unreportedFrameCount;

  SyntheticHead(
      Ticket ticket,
      IntFunction<Ticket> tickets,
      SyntheticOrigin origin,
      DeliveryStatistics statistics) {
    this.tickets = tickets;
    this.ticket = ticket;
    this.origin = origin;
    this.statistics = statistics;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    long intervalUs = UplinkMessage.Heartbeat.INTERVAL_US;
    context
        .executor()
        .scheduleAtFixedRate(
            () -> sendReport(context),
            ThreadLocalRandom.current().nextLong(intervalUs),
            intervalUs,
            TimeUnit.MICROSECONDS);
  }

  private void sendReport(ChannelHandlerContext context) {
    long nowUs = ServerClock.getNowUs();
    List<UplinkMessage.PeerReport> peers =
        tagsByPeerId.entrySet().stream()
            .map(
                peer ->
                    new UplinkMessage.PeerReport(
                        peer.getKey(),
                        0,
                        REPORTED_FRAME_COUNT,
                        FrameTags.createSample(
                            (int) nowUs, peer.getValue().getTag((int) nowUs, nowUs))))
            .toList();
    sendMessage(
        context,
        peers.isEmpty()
            ? createStatus(nowUs)
            : new UplinkMessage.Heartbeat(
                nowUs, nowUs, nowUs, 0, 0, -1, 0, peers, List.of(), CLAIM));
    int epoch = UplinkMessage.DeliveryReport.getEpoch(nowUs) - 1;
    if (!peers.isEmpty() && epoch != reportedEpoch) {
      sendMessage(
          context, new UplinkMessage.RelayReport(epoch, unreportedFrameCount, 0, 0, 100, 0));
      reportedEpoch = epoch;
      unreportedFrameCount = 0;
    }
  }

  private UplinkMessage createStatus(long nowUs) {
    return new UplinkMessage.Status(
        nowUs,
        nowUs,
        ticket,
        ticket.block(),
        SyntheticOrigin.STREAM_ID,
        100,
        true,
        new UplinkMessage.RecordVersions(0, 1, 0, 0, nowUs / 1000, SyntheticOrigin.MATCH_ID, 0),
        new UplinkMessage.RadioReport(UplinkMessage.Reach.UNKNOWN, Placement.EXPECTED, 0),
        PlaybackReport.NONE,
        null);
  }

  private static void sendMessage(ChannelHandlerContext context, UplinkMessage message) {
    byte[] bytes = message.toBytes();
    context.writeAndFlush(context.alloc().buffer().writeInt(bytes.length).writeBytes(bytes));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
    statistics.recordMessage();
    byte typeCode = message.getByte(0);
    if (typeCode == STRIPE_TYPE_CODE && message.getBoolean(LIVE_FLAG_OFFSET)) {
      unreportedFrameCount += message.getUnsignedShort(QUOTA_OFFSET);
      long sentAtUs = origin.getSentAtUs(message.getLong(GENERATION_ID_OFFSET));
      statistics.recordStripe(
          ticket.phoneId(),
          message.readableBytes(),
          message.getBoolean(OPTIONAL_FLAG_OFFSET),
          // The edge's estimate of match time can be slightly behind.
          Math.max(0, message.getLong(EDGE_TIME_OFFSET) - sentAtUs),
          ServerClock.getNowUs() - sentAtUs);
    } else if (typeCode == ASSIGNMENT_TYPE_CODE) {
      DownlinkMessage.HeadAssignment assignment =
          (DownlinkMessage.HeadAssignment)
              DownlinkMessage.parseMessage(ByteBufUtil.getBytes(message));
      tagsByPeerId =
          assignment.headIds().stream()
              .filter(
                  phoneId ->
                      phoneId != DownlinkMessage.HeadAssignment.VACANT
                          && assignment.headIds().contains(ticket.phoneId()))
              .collect(
                  Collectors.toMap(
                      phoneId -> phoneId, phoneId -> new FrameTags(tickets.apply(phoneId))));
    } else if (typeCode == DISMISSAL_TYPE_CODE && !tagsByPeerId.isEmpty()) {
      tagsByPeerId = Map.of();
      statistics.recordRemoval();
    } else if (typeCode == STATUS_REQUEST_TYPE_CODE) {
      sendMessage(context, createStatus(ServerClock.getNowUs()));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    statistics.recordDisconnection();
  }
}
