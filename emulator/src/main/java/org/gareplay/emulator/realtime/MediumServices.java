package org.gareplay.emulator.realtime;

import org.gareplay.client.runtime.EventLoop;
import org.gareplay.emulator.realtime.radio.RadioServer;

/**
 * The thread and the connections of a {@link Medium}.
 *
 * @param delayUs how far the medium runs behind the wall clock
 */
record MediumServices(
    EventLoop loop,
    RadioServer radio,
    ProcessRegistry registry,
    EdgeConnections edgeConnections,
    int delayUs) {}
