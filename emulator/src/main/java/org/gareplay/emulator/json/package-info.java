/** Reads JSON with error messages that name the field. */
package org.gareplay.emulator.json;
