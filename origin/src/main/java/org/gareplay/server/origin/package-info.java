/** One origin replica as a state machine that stores and signs the match. */
package org.gareplay.server.origin;
