# A feed that resumed on a full replica never ended

- **Found by:** The independent test of the core, at a869f147.
- **Symptom:** With 50 MiB free, `resume` got 200, the first piece 507, and `DELETE` 503 without end.
- **Cause:** `resume` checked no space, and the recovery waited for space without a limit.
- **Fix:** A full replica forwards `resume` to a healthy peer, and one without room for the recovery answers 503. A recovery that runs out of space hands the feed over. A start checks its 256 MiB too.
- **Test:** `ReplicaMonitorTest` for the choice of the peer, and `FeedLossTest.shouldHandOverARecoveryThatFailsWithAnIoError` for the handover. The space checks were tested only on real processes with small file systems.
- **Cost:** `replica.token` may also resume a feed.
