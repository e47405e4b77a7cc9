/** Derives the venue's turns from its map. */
package org.gareplay.protocol.airtime;
