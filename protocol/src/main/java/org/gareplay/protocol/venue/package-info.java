/** The seating plan and tickets. */
package org.gareplay.protocol.venue;
