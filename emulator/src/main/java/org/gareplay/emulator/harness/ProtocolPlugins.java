package org.gareplay.emulator.harness;

import org.gareplay.emulator.baseline.BaselinePlugin;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.edge.node.Edge;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.phone.node.Phone;

/** The protocols that a scenario can name. */
public final class ProtocolPlugins {
  private ProtocolPlugins() {}

  public static ProtocolPlugin getPlugin(ProtocolKind kind) {
    return switch (kind) {
      case GAREPLAY -> new GaReplayPlugin();
      case UNICAST, FLOOD, PERIODIC_FEEDBACK, PER_CLUSTER, SINGLE_SENDER ->
          new BaselinePlugin(kind);
    };
  }

  private static final class GaReplayPlugin implements ProtocolPlugin {
    @Override
    public PhoneNode createPhone(
        PhoneConfig config,
        PhoneHost host,
        PhoneListener listener,
        ContentStore store,
        ContentEngine engine) {
      return new Phone(config, host, listener, store, engine);
    }

    @Override
    public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
      return new Edge(config, host, engine);
    }
  }
}
