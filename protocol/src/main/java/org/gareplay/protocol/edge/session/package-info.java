/** The enrolled phones, and the messages that an edge sends them. */
package org.gareplay.protocol.edge.session;
