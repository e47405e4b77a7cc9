package org.gareplay.emulator.realtime.control;

import java.util.Locale;
import org.gareplay.emulator.harness.NodeId;

/** Names a node process, or a host, by its role and its index among those of that role. */
public record ProcessId(NodeId.Kind kind, int index) {
  @Override
  public String toString() {
    return kind.name().toLowerCase(Locale.ROOT) + "-" + index;
  }
}
