# The current directory was marked as an old copy

- **Found by:** The independent test of the origin's core.
- **Symptom:** After an old copy was revealed, the advised start on the current directory ended that one too.
- **Cause:** The old copy's leader gave a restarted edge a receipt for its own entries, which the current log lacks.
- **Fix:** Receipts end at the last change that a client requested. The leader's own have even ids. A first version thus missed fan cameras'
  segments, whose tokens are even too, as the independent review found.
- **Test:** `CommitReceiptTest.shouldContinueOnTheCurrentDiskIfTheOldOneAcknowledgedNothing`, `shouldCoverASegmentWhoseTokenIsEven`.
- **Cost:** None.
