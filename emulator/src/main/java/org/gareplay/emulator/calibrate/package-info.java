/** Runs saturated senders on the channel model, for comparison with ns-3. */
package org.gareplay.emulator.calibrate;
