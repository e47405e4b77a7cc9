/** The shared radio channel: propagation, medium access and reception. */
package org.gareplay.emulator.channel;
