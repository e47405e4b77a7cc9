/** Validates a command against the match state, and derives the change to commit. */
package org.gareplay.server.origin.plan;
