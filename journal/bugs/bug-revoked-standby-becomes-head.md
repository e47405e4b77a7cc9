# A revoked standby became a head without end

- **Found by:** The independent test a869-phones.
- **Symptom:** After the next handover, a revoked standby transmitted as a sixth head, unknown to the edge, for as long as it ran.
- **Cause:** The edge dismisses only senders, and the phone kept its assignment at `TicketRejected`. Each heartbeat drew a rejection, which counted as hearing the edge.
- **Fix:** A rejected phone steps down, discards its send queue, ignores assignments, declines duty at stale edges, and answers no neighbour.
- **Cost:** None.
- **Test:** `TicketAccessTest.shouldEndTheDutyOfARevokedStandby`.
