# A restarting replica accepted a revoked season ticket

- **Found by:** The independent check of recorded histories.
- **Symptom:** The ticket started a feed.
- **Cause:** Season tickets passed the empty registry before the log was applied.
- **Fix:** Tickets are checked after the read barrier.
- **Test:** `ApiConsistencyTest.shouldAcceptNoTicketBeforeCatchingUp`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
