package org.gareplay.emulator.harness;

import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.protocol.phone.PhoneConfig;

/** Everything that a process needs to start one {@link EmulatedPhone}. */
public record PhoneSetup(
    ProtocolKind protocol,
    PhoneConfig config,
    long clockOffsetUs,
    double clockDriftPpm,
    double batteryLevel) {}
