package org.gareplay.emulator.scenario;

/** A position in the venue. */
public record Point(double xM, double yM) {}
