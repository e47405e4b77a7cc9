package org.gareplay.emulator.tower;

import java.util.function.Consumer;

/** A message between a phone and an edge, and the command that sends it. Ordered by arrival. */
final class TowerMessage implements Consumer<TransferModel>, Comparable<TowerMessage> {
  final int phone;
  final int edgeId;
  final byte[] bytes;
  final boolean isDownlink;
  final boolean isVideo;

  /** The time of sending, and after the transfer the time of arrival. */
  long timeUs;

  /** The message's index in the order of completed transfers. */
  long sequence;

  /** The value of {@link TransferModel#getEpoch} when the message was sent. */
  int epoch;

  TowerMessage(
      long timeUs, int phone, int edgeId, byte[] bytes, boolean isDownlink, boolean isVideo) {
    this.timeUs = timeUs;
    this.phone = phone;
    this.edgeId = edgeId;
    this.bytes = bytes;
    this.isDownlink = isDownlink;
    this.isVideo = isVideo;
  }

  @Override
  public void accept(TransferModel model) {
    model.sendMessage(this);
  }

  @Override
  public int compareTo(TowerMessage other) {
    return timeUs == other.timeUs
        ? Long.compare(sequence, other.sequence)
        : Long.compare(timeUs, other.timeUs);
  }
}
