package org.gareplay.protocol.edge.schedule;

import org.gareplay.protocol.edge.catalogue.ContentCatalogue;

/**
 * What the slots of a zone together carry of one live generation.
 *
 * @param sequence numbers the generations in the order of their arrival at the edge
 * @param supplyCount how many of the frames the tower supplies
 */
record LiveShare(
    long sequence,
    long receivedAtUs,
    ContentCatalogue.Entry entry,
    double frameCount,
    double supplyCount) {}
