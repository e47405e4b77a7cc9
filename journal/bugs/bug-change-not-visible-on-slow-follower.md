# A lagging follower denied its own committed change

- **Found by:** The independent check of recorded histories.
- **Symptom:** 7 of 25 committed cuts got 404.
- **Cause:** At its timeout, the follower reported the leader's success without having applied it.
- **Fix:** A command succeeds only when its replica applies the entry; the timeout gives 503.
- **Test:** `CommandOutcomeTest.shouldNotConfirmAChangeThatTheReplicaHasNotApplied`.
- **Cost:** See [linearizable requests](../linearizable-requests.md).
