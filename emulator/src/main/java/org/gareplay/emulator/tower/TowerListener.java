package org.gareplay.emulator.tower;

/** Receives the messages that the tower delivers, in order of arrival. */
public interface TowerListener {
  void onDownlinkMessage(long arrivalUs, int edgeId, int phone, byte[] message);

  void onUplinkMessage(long arrivalUs, int phone, int edgeId, byte[] message);
}
