package org.gareplay.emulator.scenario;

/** A point with its height. */
public record Position(double xM, double yM, double zM) {}
