/** Checks a history against the four promises. */
package org.gareplay.emulator.check;
