/** The interface between the emulator and a protocol under test. */
package org.gareplay.emulator.plugin;
