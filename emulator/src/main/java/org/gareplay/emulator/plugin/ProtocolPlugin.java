package org.gareplay.emulator.plugin;

import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.tower.DownlinkMessage;

/**
 * A protocol under test: GaReplay or a baseline. Implementations are stateless and thread-safe. The
 * default classifiers read GaReplay's wire format.
 */
public interface ProtocolPlugin {
  PhoneNode createPhone(
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentStore store,
      ContentEngine engine);

  EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine);

  /** Returns how many bytes of a radio frame count as control airtime. */
  default int countControlBytes(byte[] frame) {
    return Frame.isData(frame) ? 0 : frame.length;
  }

  /** Returns whether a radio frame carries video that its sender transmits as a head. */
  default boolean isHeadVideo(byte[] frame) {
    return Frame.isData(frame) && Frame.isFromHead(frame);
  }

  /** Returns whether a message from an edge to a phone carries video. */
  default boolean isTowerVideo(byte[] message) {
    return DownlinkMessage.isVideo(message);
  }

  /** Returns the name of a radio frame's type, for traces. */
  default String getFrameType(byte[] frame) {
    return Frame.parseFrame(frame).body().getClass().getSimpleName();
  }
}
