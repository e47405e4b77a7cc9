package org.gareplay.server.replication;

/** What the operator knows about a replica's disk. */
public enum StartMode {
  /** Nothing: the disk may be an old copy, so the replica waits for all peers. */
  NORMAL,

  /** The replica has never run, so its empty disk is current. Unsafe after a disk loss. */
  NEW_CLUSTER,

  /** The disk is current, so one peer suffices. Unsafe if the disk is an old copy. */
  CURRENT_DISK
}
