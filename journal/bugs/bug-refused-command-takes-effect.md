# A refused change took effect

- **Found by:** The independent check of recorded histories.
- **Symptom:** A pin got 409, and the clip was pinned.
- **Cause:** The leader forgot refusals, so a retransmitted copy could succeed.
- **Fix:** That of [the overwritten change](bug-acknowledged-change-overwritten.md).
- **Test:** `CommandOutcomeTest.shouldNotExecuteALateCopyOfARefusedCommand`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
