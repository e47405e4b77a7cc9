/** Commands, their results, and the stored format of log entries. */
package org.gareplay.server.origin.entry;
