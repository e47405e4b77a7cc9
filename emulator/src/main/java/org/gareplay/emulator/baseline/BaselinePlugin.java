package org.gareplay.emulator.baseline;

import org.gareplay.emulator.harness.ProtocolPlugin;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;

/**
 * The reference protocols that GaReplay is compared with. They share its codec, signed records and
 * radio frames. They carry live streams only, and each phone uses one fixed edge.
 */
public record BaselinePlugin(ProtocolKind kind) implements ProtocolPlugin {
  @Override
  public PhoneNode createPhone(
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentStore store,
      ContentEngine engine) {
    return new BaselinePhone(kind, config, host, listener, engine);
  }

  @Override
  public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
    return new BaselineEdge(kind == ProtocolKind.UNICAST, config.edgeId(), host, engine);
  }
}
