# Queued video followed a revocation

- **Found by:** The independent test a869-phones.
- **Symptom:** A listener that was 5 s behind got 14 live segments and a whole clip after `onFailure`.
- **Cause:** `ListenerQueue` delivers changes of state first, and left the video behind them.
- **Fix:** A failure or a key's expiry turns queued live segments into skips, and queued requested video into the new failure `ACCESS_LOST`. Delivering the video before the failure was rejected: a revoked phone would play up to 64 MiB more.
- **Cost:** An app with a valid ticket and a slow listener must repeat those requests after a missed key.
- **Test:** `ListenerQueueTest.queuedVideoDoesNotFollowTheLossOfAccess`.
