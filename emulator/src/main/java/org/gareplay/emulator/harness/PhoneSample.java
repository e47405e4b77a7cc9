package org.gareplay.emulator.harness;

/**
 * A phone's role and clock at one instant.
 *
 * @param cluster the cluster that the phone has joined
 * @param clockOffsetUs its protocol clock minus the true time since the start of the run
 */
public record PhoneSample(boolean enrolled, boolean head, int cluster, long clockOffsetUs) {}
