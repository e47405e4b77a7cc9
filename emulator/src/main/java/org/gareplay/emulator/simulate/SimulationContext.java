package org.gareplay.emulator.simulate;

import org.gareplay.emulator.content.SharedContent;
import org.gareplay.emulator.harness.Harness;
import org.gareplay.emulator.plugin.ProtocolPlugin;

/** What all virtual nodes of one run share. */
record SimulationContext(
    Harness harness, ProtocolPlugin plugin, SharedContent content, TransmissionTrace trace) {}
