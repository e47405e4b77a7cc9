package org.gareplay.protocol.edge.schedule;

import org.gareplay.protocol.edge.catalogue.ContentCatalogue;

/** A live generation of any rendition; {@code sequence} numbers them in the order of arrival. */
record LiveGeneration(long sequence, long receivedAtUs, ContentCatalogue.Entry entry) {}
