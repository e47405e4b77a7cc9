/** Divides the venue into zones, and each zone's airtime into slots. */
package org.gareplay.protocol.airtime;
