/** The messages between a phone and an edge. */
package org.gareplay.protocol.tower;
