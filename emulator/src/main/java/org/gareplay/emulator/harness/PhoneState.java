package org.gareplay.emulator.harness;

import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.PhoneProfile;
import org.gareplay.emulator.scenario.Point;
import org.gareplay.emulator.scenario.Venue;

/** The physical state of one phone, which the protocol never reads. */
final class PhoneState extends NodeState {
  final int index;
  final Venue.Seat seat;
  final PhoneProfile initialProfile;
  PhoneProfile profile;
  Point position;
  double batteryLevel;
  boolean hasBeenAdversary;
  boolean hasWithheldVideo;

  /** The share of the capacity used since the start of the run. */
  double batteryDrain;

  PhoneState(int index, Venue.Seat seat, PhoneProfile profile) {
    super(NodeId.ofPhone(index));
    this.index = index;
    this.seat = seat;
    this.profile = profile;
    initialProfile = profile;
    position = new Point(seat.xM(), seat.yM());
    batteryLevel = profile.battery();
  }

  /** Returns whether the phone runs, and its radio and its own tower link work. */
  boolean isOperational() {
    return isRunning()
        && !isCut(Action.Link.RADIO_TX)
        && !isCut(Action.Link.RADIO_RX)
        && !isCut(Action.Link.TOWER)
        && profile.downlinkMbps() > 0
        && profile.uplinkMbps() > 0;
  }

  /** Returns whether the phone could deliver video as a head. */
  boolean canServe() {
    return isOperational() && !isWithholding();
  }

  boolean isWithholding() {
    return hasAction(Action.Withhold.class);
  }

  boolean isAdversary() {
    return hasAction(Action.Pollute.class) || hasAction(Action.Forge.class);
  }

  /** Returns whether an event makes the phone a worse head than it was at the start. */
  boolean isDegraded() {
    return !isOperational()
        || isAdversary()
        || isWithholding()
        || hasAction(Action.Walk.class)
        || profile.downlinkMbps() < initialProfile.downlinkMbps()
        || profile.uplinkMbps() < initialProfile.uplinkMbps()
        || profile.loss() > initialProfile.loss()
        || !profile.impairments().equals(initialProfile.impairments());
  }

  double getDistanceM(Point point) {
    double deltaX = position.xM() - point.xM();
    double deltaY = position.yM() - point.yM();
    return Math.sqrt(deltaX * deltaX + deltaY * deltaY);
  }
}
