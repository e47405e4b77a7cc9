package org.gareplay.emulator.plan;

import java.util.List;
import org.gareplay.server.transport.VenueFile;

/**
 * The radio that every phone of a plan has. No real one sets a power for each frame.
 *
 * @param injects whether it selects rates and measures signal strengths, unlike a multicast socket
 */
public record PlannedRadio(String name, int maxRateMbps, boolean injects, boolean aggregation) {
  private static final int POWER_DBM = 15;

  /** Returns the radio of {@code wifi://}. */
  public static PlannedRadio createLinux(boolean aggregation) {
    return new PlannedRadio("Linux radio", 54, /* injects= */ true, aggregation);
  }

  /** Returns the radio of {@code multicast://}, with the access point's multicast rate. */
  public static PlannedRadio createAndroid(int multicastMbps) {
    return new PlannedRadio(
        "Android app", multicastMbps, /* injects= */ false, /* aggregation= */ false);
  }

  VenueFile.Radio createVenueRadio(int widthMhz) {
    return new VenueFile.Radio(
        widthMhz,
        maxRateMbps,
        POWER_DBM,
        /* powerControl= */ false,
        /* rssi= */ injects,
        /* rateControl= */ injects,
        aggregation);
  }

  /** Returns the scenario assignments that replace another planned radio's venue settings. */
  List<String> listAssignments(int widthMhz) {
    return List.of(
        "radio.width_mhz=" + widthMhz,
        "radio.max_rate_mbps=" + maxRateMbps,
        "radio.rssi=" + injects,
        "radio.rate_control=" + injects,
        "radio.aggregation=" + aggregation);
  }

  String describeAssumptions() {
    return injects
        ? "%s: wifi:// at %d dBm, with a rate for each frame, %s aggregation."
            .formatted(name, POWER_DBM, aggregation ? "and with" : "but without")
        : ("%s: multicast at a fixed %d Mbit/s and %d dBm, without aggregation. The access point's"
                + " second transmission of each frame is not simulated, so expect less.")
            .formatted(name, maxRateMbps, POWER_DBM);
  }
}
