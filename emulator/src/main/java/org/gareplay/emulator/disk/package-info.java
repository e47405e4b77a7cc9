/** A disk with faults. The server's tests compile it too, so it may use only that module. */
package org.gareplay.emulator.disk;
