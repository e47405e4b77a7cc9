/** Connects an edge's parts into one state machine. */
package org.gareplay.protocol.edge.node;
