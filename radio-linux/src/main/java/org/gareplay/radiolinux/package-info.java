/** A radio that injects raw 802.11 frames through a Linux monitor-mode interface. */
package org.gareplay.radiolinux;
