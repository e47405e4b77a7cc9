package org.gareplay.protocol.edge.push;

import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;

/** The clusters of one edge, which stripe pushed generations like live ones. */
public interface PushTarget {
  boolean servesZone(ZoneSchedule zone);

  /**
   * Stripes a generation in the clusters of {@code zone}.
   *
   * @param last whether no further generation of its push is expected
   */
  void pushGeneration(long nowUs, ZoneSchedule zone, ContentCatalogue.Entry entry, boolean last);
}
