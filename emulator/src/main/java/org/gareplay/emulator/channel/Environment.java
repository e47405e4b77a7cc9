package org.gareplay.emulator.channel;

import org.gareplay.protocol.radio.RadioProfile;

/** The state that all partitions read. It changes only in the serial phases of a window. */
final class Environment {
  final ChannelConfig config;
  final EventLog eventLog = new EventLog();
  ChannelSettings settings;
  RadioProfile profile;
  Thresholds thresholds;
  Propagation propagation;

  /** Changes with each input of the link gains, except for time. */
  long rangeVersion;

  // Propagation skips these terms until a phone has one.
  boolean hasHeights;
  boolean hasBodyLosses;

  Environment(ChannelConfig config) {
    this.config = config;
    setSettings(config.settings());
  }

  final void setSettings(ChannelSettings newSettings) {
    settings = newSettings;
    profile = newSettings.getRadioProfile();
    thresholds = Thresholds.of(newSettings);
    propagation = new Propagation(config.seed(), newSettings, config.walls());
  }
}
