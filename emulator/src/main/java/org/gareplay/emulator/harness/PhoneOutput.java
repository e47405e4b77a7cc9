package org.gareplay.emulator.harness;

import org.gareplay.protocol.phone.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What a phone reported to its application. Times are true times. {@code sha256} is the harness's
 * own hash of the bytes; it is null for a skipped segment or a coefficient-only phone.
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
      int rendition,
      @Nullable String sha256,
      long verifiedUs)
      implements PhoneOutput {}

  /** A recovered segment of a live stream. */
  record Fetched(long timeUs, int phone, String stream, int segment, @Nullable String sha256)
      implements PhoneOutput {}

  /** A segment of a clip, numbered from 0. */
  record ClipFetched(
      long timeUs, int phone, String clip, int index, int rendition, @Nullable String sha256)
      implements PhoneOutput {}

  /** The phone made itself a head in place of {@code replacedPhone}. */
  record Takeover(long timeUs, int phone, int replacedPhone) implements PhoneOutput {}
}
