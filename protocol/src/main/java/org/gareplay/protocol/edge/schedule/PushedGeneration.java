package org.gareplay.protocol.edge.schedule;

import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;

/**
 * A generation of a clip that is pushed to {@code zone}.
 *
 * @param sequence numbers them in the order of release
 * @param last whether it ends the clip
 */
record PushedGeneration(
    long sequence,
    long releasedAtUs,
    ZoneSchedule zone,
    ContentCatalogue.Entry entry,
    boolean last) {}
