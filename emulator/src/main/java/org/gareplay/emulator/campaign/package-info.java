/** Draws scenarios from the operating envelope and judges their runs. */
package org.gareplay.emulator.campaign;
