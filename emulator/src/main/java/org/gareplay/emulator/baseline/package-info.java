/** The protocols that GaReplay is compared with. */
package org.gareplay.emulator.baseline;
