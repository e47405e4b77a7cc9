/** Builds the match report from the edges' audience records, and formats it. */
package org.gareplay.server.dashboard.report;
