/** Decides each zone's turns, renditions and redundancy from what all edges measure. */
package org.gareplay.protocol.edge.coordinator;
