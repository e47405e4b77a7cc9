/** The process that runs emulated phones, an edge or an origin replica. */
package org.gareplay.emulator.realtime.node;
