/** The interface between an edge and its driver. */
package org.gareplay.protocol.edge;
