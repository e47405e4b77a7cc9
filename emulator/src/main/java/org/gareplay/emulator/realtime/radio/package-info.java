/** Carries radio frames between phone processes and the channel model over UDP. */
package org.gareplay.emulator.realtime.radio;
