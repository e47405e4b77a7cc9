package org.gareplay.emulator.realtime.node;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.harness.ProtocolPlugins;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.NodeEvent;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FanCut;
import org.gareplay.server.edge.EdgeServer;

/** Runs the server of {@code gareplay edge} with the scenario's protocol. */
final class EdgeService implements NodeService {
  private final NodeContext context;
  private final EdgeServer server;

  EdgeService(NodeContext context) throws IOException {
    this.context = context;
    ProtocolPlugin plugin = ProtocolPlugins.getPlugin(context.configuration.protocol());
    server =
        EdgeServer.start(
            new EdgeServer.Options(
                context.configuration.venue(),
                context.options.keys(),
                context.options.id().index(),
                context::getServerTimeUs,
                (config, host) ->
                    plugin.createEdge(config, new ObservedHost(host), new RlncContentEngine())),
            context.options.dataDirectory());
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof Message.SetCapacity update) {
      server.setCapacity(update.capacity());
    } else if (message instanceof Message.SetUnreachableReplicas update) {
      server.setUnreachableReplicas(update.replicaIds());
    }
  }

  @Override
  public Map<Integer, Map<String, Long>> getCounters() {
    return Map.of(context.options.id().index(), server.getReport().status().counters());
  }

  @Override
  public void close() {
    server.close();
  }

  private final class ObservedHost implements EdgeHost {
    private final EdgeHost host;

    ObservedHost(EdgeHost host) {
      this.host = host;
    }

    @Override
    public void sendToPhone(int connectionId, byte[] message) {
      host.sendToPhone(connectionId, message);
    }

    @Override
    public void sendStripe(int connectionId, DownlinkMessage.Stripe stripe) {
      host.sendStripe(connectionId, stripe);
    }

    @Override
    public void requestCuts(long batchId, List<FanCut> cuts) {
      host.requestCuts(batchId, cuts);
    }

    @Override
    public void sendToEdges(int edgeId, byte[] message) {
      host.sendToEdges(edgeId, message);
    }

    @Override
    public void fetchSegment(SegmentId segment) {
      host.fetchSegment(segment);
    }

    @Override
    public void runInBackground(Runnable task) {
      host.runInBackground(task);
    }

    @Override
    public long getInputLagUs() {
      return host.getInputLagUs();
    }

    @Override
    public boolean storesAudience() {
      return host.storesAudience();
    }

    @Override
    public void onHeadAppointed(int phoneId) {
      context.addEvent(new NodeEvent.HeadAppointed(context.getTrueTimeUs(), phoneId));
    }

    @Override
    public void onHeadReplaced(int phoneId, int replacedPhoneId) {
      context.addEvent(
          new NodeEvent.HeadReplaced(context.getTrueTimeUs(), phoneId, replacedPhoneId));
    }

    @Override
    public void onHeadRemoved(int phoneId, boolean planned) {
      context.addEvent(new NodeEvent.HeadRemoved(context.getTrueTimeUs(), phoneId, planned));
    }
  }
}
