# A deposed leader confirmed a change that never happened

- **Found by:** The independent check of recorded histories.
- **Symptom:** An unpin got 200, and the clip stayed pinned.
- **Cause:** Refusals and changes without effect were answered from the leader's state without a majority.
- **Fix:** The leader's own commands pass the read barrier first. A follower's request names its term, which is the same proof.
- **Test:** `CommandOutcomeTest.shouldAnswerNothingOnAnIsolatedLeader`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
