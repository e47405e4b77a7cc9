# `stream remove` published a withdrawn camera's replays

- **Found by:** An independent test during the fixes.
- **Symptom:** In a match of 81c4eb3, a phone played the cut after the removal.
- **Cause:** Those feeds have no stream id.
- **Fix:** A stream that leaves the directory under a withdrawn feed's name counts as withdrawn.
- **Test:** `CameraLifecycleTest.shouldWithdrawTheReplaysOfAWithdrawnFeedWithoutAStreamIdWhenItIsRemoved`.
- **Cost:** 81c4eb3 also stored a camera that its fan ended as withdrawn, so removing that withdraws its replays too.
