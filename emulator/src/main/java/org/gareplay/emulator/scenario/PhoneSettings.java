package org.gareplay.emulator.scenario;

/** The {@code phones} section of a scenario. {@link Scenario#drawPhone} draws from it. */
public record PhoneSettings(
    Range loss,
    Range lossBurstMs,
    Range downlinkMbps,
    Range uplinkMbps,
    Range clockOffsetMs,
    Range clockDriftPpm,
    Range battery,
    Range cacheMb,
    Range bodyLossDb,
    Range txBiasDb,
    Range rssiBiasDb,
    Range sendJitterMs,
    OutageSettings scans) {}
