/** A phone's timer and its estimate of match time. */
package org.gareplay.protocol.phone.clock;
