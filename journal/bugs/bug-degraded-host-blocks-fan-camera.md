# A host with a full or hung disk blocked its fan's camera

- **Found by:** The independent test of the core, at a869f147.
- **Symptom:** The healthy replicas answered each piece and `DELETE` with the host's 503, and the feed never ended.
- **Cause:** A host counted as alive while it sent status messages.
- **Fix:** `ReplicaMonitor` treats a peer that could not store a file for over 3 s as lost. A host at the log's reserve stops its transcoders and moves its feeds to a healthy peer.
- **Test:** `FeedLossTest.shouldTakeOverFromAHostWhoseDiskHangs`, `ReplicaMonitorTest`.
- **Cost:** Such a stall makes the fan start a new recording, which drops the slices that the page has queued.
