/** Checks a history against the promises. */
package org.gareplay.emulator.check;
