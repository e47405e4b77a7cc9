/** Selects a block's senders from a ranked list and evidence; no node uses it yet. */
package org.gareplay.protocol.roster;
