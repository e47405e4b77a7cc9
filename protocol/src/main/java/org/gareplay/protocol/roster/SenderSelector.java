package org.gareplay.protocol.roster;

/** The signature of {@link Selection#selectSenders}, so that tests can substitute variants. */
interface SenderSelector {
  Selection selectSenders(Roster roster, Evidence evidence, Timeouts timeouts, long nowUs);
}
