package org.gareplay.server.replication;

/** What the operator knows about a replica's disk. */
public enum StartMode {
  /** An empty, damaged or provably outdated disk must catch up; any other is trusted. */
  NORMAL,

  /** The replica has never run, so its empty disk is trusted. Unsafe after a disk loss. */
  NEW_CLUSTER,

  /** The disk may be an old copy. The replica waits for all peers and catches up. */
  RESTORED
}
