/** Selects the senders of a cluster, and replaces those that fail. */
package org.gareplay.protocol.edge.roster;
