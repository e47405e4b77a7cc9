package org.gareplay.emulator.channel;

import org.gareplay.protocol.radio.RadioProfile;

/** The current settings and the models derived from them. Changes only between windows. */
final class Environment {
  final ChannelConfig config;
  ChannelSettings settings;
  RadioProfile profile;
  Thresholds thresholds;
  Propagation propagation;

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
