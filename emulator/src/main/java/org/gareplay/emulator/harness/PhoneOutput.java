package org.gareplay.emulator.harness;

import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A segment that a phone handed to its application. Times are true times. {@code sha256} is the
 * harness's own hash of the bytes; it is null for a skipped segment or a coefficient-only phone.
 */
public sealed interface PhoneOutput {
  long timeUs();

  int phone();

  /** The outcome of a live segment. */
  record Played(
      long timeUs,
      int phone,
      String stream,
      int segment,
      Outcome outcome,
      @Nullable String sha256,
      long verifiedUs)
      implements PhoneOutput {}

  /** A recovered segment of a live stream. */
  record Fetched(long timeUs, int phone, String stream, int segment, @Nullable String sha256)
      implements PhoneOutput {}

  /** A segment of a clip, numbered from 0. */
  record ClipFetched(long timeUs, int phone, String clip, int index, @Nullable String sha256)
      implements PhoneOutput {}
}
