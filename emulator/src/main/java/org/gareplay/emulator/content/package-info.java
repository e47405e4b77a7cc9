/** Content engines that let the phones of one process share verified bytes. */
package org.gareplay.emulator.content;
