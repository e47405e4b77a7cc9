/** Appoints heads and replaces those that fail. */
package org.gareplay.protocol.edge.lease;
