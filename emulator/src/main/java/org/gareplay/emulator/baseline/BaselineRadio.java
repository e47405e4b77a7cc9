package org.gareplay.emulator.baseline;

import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.Ticket;

/** Sends the frames of one baseline phone at full power and at the rate of its settings. */
record BaselineRadio(
    PhoneHost host,
    Ticket ticket,
    int groupId,
    BaselineSettings settings,
    SplittableRandom random) {
  void sendFrame(FrameBody body, boolean asSender) {
    int powerDbm = host.getRadioProfile().maxPowerDbm();
    Frame frame = new Frame(ticket.phoneId(), groupId, asSender, powerDbm, 0, body);
    host.sendFrame(frame.toBytes(), getRate(), powerDbm);
  }

  void sendDeficits(List<Deficit> deficits, boolean asSender) {
    sendFrame(new FrameBody.Feedback(FrameBody.Feedback.HEADS_ONLY, deficits, List.of()), asSender);
  }

  /** Sends a beacon that even the most distant phone of the group can measure. */
  void sendBeacon() {
    RadioProfile profile = host.getRadioProfile();
    Frame frame =
        new Frame(
            ticket.phoneId(),
            groupId,
            false,
            profile.maxPowerDbm(),
            0,
            new FrameBody.Beacon(false, 0, 0));
    host.sendFrame(frame.toBytes(), profile.limitRate(Rate.MBPS_18), profile.maxPowerDbm());
  }

  /** Returns the duration of one full-size transmission, channel access included. */
  long getTransmissionIntervalUs() {
    return host.getRadioProfile().getTransmissionIntervalUs(getRate());
  }

  private Rate getRate() {
    return host.getRadioProfile().limitRate(settings.rate());
  }
}
