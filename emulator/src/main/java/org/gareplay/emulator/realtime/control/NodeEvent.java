package org.gareplay.emulator.realtime.control;

import org.gareplay.emulator.harness.PhoneOutput;

/** Something that happened in a node process and belongs in the history. Times are true times. */
public sealed interface NodeEvent {
  long timeUs();

  /** A phone handed a segment to its application. */
  record Output(long timeUs, PhoneOutput output) implements NodeEvent {}

  /** An origin replica committed a signed record. */
  @SuppressWarnings("ArrayRecordComponent") // Passed through without copying; never compared.
  record Published(long timeUs, byte[] signedRecord) implements NodeEvent {}

  /** An edge removed a head. */
  record HeadRemoved(long timeUs, int phone, boolean planned) implements NodeEvent {}

  /** An edge made {@code phone} a head. */
  record HeadAppointed(long timeUs, int phone) implements NodeEvent {}

  /** An edge gave the share of {@code replacedPhone} to the head {@code phone}. */
  record HeadReplaced(long timeUs, int phone, int replacedPhone) implements NodeEvent {}
}
