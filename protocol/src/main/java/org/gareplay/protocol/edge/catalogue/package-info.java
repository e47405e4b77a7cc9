/** An edge's cache of what the origin has sent. */
package org.gareplay.protocol.edge.catalogue;
