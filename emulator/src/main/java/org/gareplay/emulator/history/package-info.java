/** The events of a run, and their file format. */
package org.gareplay.emulator.history;
