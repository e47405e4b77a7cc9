/** A Raft log whose entries refer to replicated files. */
package org.gareplay.server.replication;
