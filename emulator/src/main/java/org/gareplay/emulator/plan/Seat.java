package org.gareplay.emulator.plan;

/** A seat's position, and the names of its stand and tier, each of which may be empty. */
public record Seat(double xM, double yM, double zM, String stand, String tier) {}
