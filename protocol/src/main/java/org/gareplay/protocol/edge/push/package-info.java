/** Sends a clip that many phones lack once to their zone, like a live stream. */
package org.gareplay.protocol.edge.push;
