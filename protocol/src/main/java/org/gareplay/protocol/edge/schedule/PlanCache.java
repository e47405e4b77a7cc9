package org.gareplay.protocol.edge.schedule;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.airtime.AirtimePlanner;
import org.gareplay.protocol.airtime.BlockPlan;
import org.gareplay.protocol.airtime.Propagation;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.venue.VenueMap;

/** Remembers the latest airtime plan, so that the edges in one process compute it once. */
public final class PlanCache {
  private record Key(VenueMap venue, RadioProfile radio) {}

  private static final Map<Key, Map<Propagation, List<BlockPlan>>> PLANS = new HashMap<>();

  private PlanCache() {}

  public static synchronized Map<Propagation, List<BlockPlan>> getPlans(
      VenueMap venue, RadioProfile radio) {
    Key key = new Key(venue, radio);
    PLANS.keySet().retainAll(Collections.singleton(key));
    return PLANS.computeIfAbsent(key, unused -> AirtimePlanner.createPlans(venue, radio));
  }
}
