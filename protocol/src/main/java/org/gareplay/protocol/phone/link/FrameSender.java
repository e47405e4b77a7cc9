package org.gareplay.protocol.phone.link;

import org.gareplay.protocol.airtime.PlanningModel;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;

/** Stamps frames with the phone's identity and clock, and queues them on the radio. */
public final class FrameSender {
  /** In a dense venue feedback only needs to overcome this path loss, which is about 15 m. */
  private static final double LOCAL_PATH_LOSS_DB = 82;

  private final int phoneId;
  private final PhoneHost host;
  private final LocalTimer timer;
  private final ProtocolClock clock;
  private final Locality locality;

  public FrameSender(
      int phoneId, PhoneHost host, LocalTimer timer, ProtocolClock clock, Locality locality) {
    this.phoneId = phoneId;
    this.host = host;
    this.timer = timer;
    this.clock = clock;
    this.locality = locality;
  }

  public int getPhoneId() {
    return phoneId;
  }

  public RadioProfile getProfile() {
    return host.getRadioProfile();
  }

  public int getQueuedFrameCount() {
    return host.getQueuedFrameCount();
  }

  public float getNoiseDbm() {
    return (float) host.getRadioProfile().getNoiseDbm();
  }

  /** Returns the fastest rate whose range is still limited by preamble detection alone. */
  public Rate getControlRate() {
    return host.getRadioProfile().limitRate(Rate.MBPS_18);
  }

  /** Returns the power for frames that only the sender's neighbourhood needs to hear. */
  public int getLocalPowerDbm() {
    RadioProfile radio = host.getRadioProfile();
    double localDbm = radio.getNoiseDbm() + PlanningModel.DETECTION_SNR_DB + LOCAL_PATH_LOSS_DB;
    return locality.isDense() ? (int) Math.min(radio.maxPowerDbm(), localDbm) : radio.maxPowerDbm();
  }

  /** Queues a frame, within the limits of the radio. */
  public void sendFrame(FrameBody body, boolean asHead, Rate rate, int powerDbm) {
    RadioProfile radio = host.getRadioProfile();
    int limitedPowerDbm = Math.min(powerDbm, radio.maxPowerDbm());
    int clockUs = clock.getFrameClockUs(timer.getNowUs());
    if (asHead) {
      clock.addOverheardClock(timer.getNowUs(), phoneId, clockUs); // As its listeners do.
    }
    byte[] bytes =
        new Frame(phoneId, locality.getBlock(), asHead, limitedPowerDbm, clockUs, body).toBytes();
    host.sendFrame(bytes, radio.limitRate(rate), limitedPowerDbm);
  }

  /** Queues a control frame outside any turn. */
  public void sendControlFrame(FrameBody body, int powerDbm) {
    sendFrame(body, false, getControlRate(), powerDbm);
  }
}
