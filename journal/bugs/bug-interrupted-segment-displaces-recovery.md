# A restarted host's interrupted segment could displace the recovered one

- **Found by:** The independent test of the core, at a869f147, by reading.
- **Symptom:** The rest of that segment is lost if the fan has resumed on another replica.
- **Cause:** Both have one token, and the origin saves the first that arrives.
- **Fix:** A recovered spool drops its interrupted segment while the log has that recording.
- **Test:** `FeedLossTest.shouldLeaveAnInterruptedSegmentOfASpoolToTheRecovery`.
- **Cost:** If every copy of the pieces is damaged, up to 2 s more are lost.
