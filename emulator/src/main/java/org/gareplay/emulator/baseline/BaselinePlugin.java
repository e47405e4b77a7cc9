package org.gareplay.emulator.baseline;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gareplay.emulator.plugin.ProtocolPlugin;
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
import org.gareplay.protocol.venue.VenueMap;

/**
 * The reference protocols that GaReplay is compared with. They share its codec, signed records and
 * radio frames. They carry live streams only, and each phone uses one fixed edge.
 */
public final class BaselinePlugin implements ProtocolPlugin {
  private final ProtocolKind kind;

  /** Every phone derives the same groups from the public map, so they are computed once. */
  private final Map<VenueMap, SenderGroups> groupsByVenue = new ConcurrentHashMap<>();

  public BaselinePlugin(ProtocolKind kind) {
    this.kind = kind;
  }

  @Override
  public PhoneNode createPhone(
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentStore store,
      ContentEngine engine) {
    SenderGroups groups =
        groupsByVenue.computeIfAbsent(
            config.venue(), venue -> BaselineSettings.createGroups(kind, venue));
    return new BaselinePhone(kind, groups, config, host, listener, engine);
  }

  @Override
  public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
    return new BaselineEdge(kind == ProtocolKind.UNICAST, config, host, engine);
  }
}
