package org.gareplay.emulator.channel;

/** The start or the end of a transmission. */
record AirEvent(long timeUs, Transmission transmission, boolean isStart) {}
