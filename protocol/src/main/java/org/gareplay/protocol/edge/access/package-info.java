/** Checks tickets at an edge, and grants their holders the content key. */
package org.gareplay.protocol.edge.access;
