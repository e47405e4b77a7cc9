/** The state of a match, derived from its committed log entries. */
package org.gareplay.server.origin.state;
