/** Decides what heads transmit within the airtime and the tower bandwidth. */
package org.gareplay.protocol.edge.schedule;
