package org.gareplay.emulator.scenario;

/** The {@code origin} section of a scenario. */
public record OriginSettings(int replicaCount, double fsyncMs) {}
