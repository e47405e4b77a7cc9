package org.gareplay.emulator.harness;

import java.util.Set;
import org.gareplay.emulator.scenario.Action;
import org.jspecify.annotations.Nullable;

/** What the fan, the device or an attacker does to a running phone. */
public sealed interface PhoneCommand {
  /** Starts watching a stream, or stops watching if it is null. */
  record Subscribe(@Nullable String stream) implements PhoneCommand {}

  /** Asks for the saved segments {@code first..last}. */
  record RequestSegments(String stream, int first, int last) implements PhoneCommand {}

  /** Asks for a replay. */
  record RequestClip(String clip) implements PhoneCommand {}

  /** Updates the charge that the device reports, from 0 to 1. */
  record SetBattery(double level) implements PhoneCommand {}

  /** Changes the error of the device's clock. */
  record SetClock(long offsetUs, double driftPpm) implements PhoneCommand {}

  /** Sets the share of coded packets that leave with a wrong payload. */
  record SetPollution(double share, boolean sameError) implements PhoneCommand {}

  /** Sets what the phone forges; an empty set ends the attack. */
  record SetForgery(Set<Action.ForgeKind> kinds) implements PhoneCommand {}

  /** Sets whether the device drops the video frames that the protocol sends. */
  record SetWithholding(boolean isWithholding) implements PhoneCommand {}
}
