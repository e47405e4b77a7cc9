/** Admits downloads within the tower's limits. */
package org.gareplay.protocol.edge.admission;
