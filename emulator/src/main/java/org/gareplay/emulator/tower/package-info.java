/** The cellular network between phones and edges. */
package org.gareplay.emulator.tower;
