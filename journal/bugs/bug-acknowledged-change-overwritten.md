# A retransmitted command overwrote a later change

- **Found by:** The independent check of recorded histories.
- **Symptom:** With 700 ms of delay, an acknowledged title reverted.
- **Cause:** The leader forgot commands that wrote no log entry, and planned a late copy again.
- **Fix:** Each copy names one term. That leader keeps its reply until the submitter has completed the command, and the submitter accepts a reply only from the current term.
- **Rejected:** Logging every outcome: fans' equal cuts would fill the log.
- **Test:** `CommandOutcomeTest.shouldNotExecuteALateCopyOfACommandWithoutEffect`, `LinearizabilityTest`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
