/** Scores a history, and writes reports and comparisons. */
package org.gareplay.emulator.report;
