/** Parses and validates scenarios, and draws their random values. */
package org.gareplay.emulator.scenario;
