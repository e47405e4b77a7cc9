/** Records an edge's audience for the match report, and serves it. */
package org.gareplay.server.edge.audience;
