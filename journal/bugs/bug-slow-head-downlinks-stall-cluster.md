# Three heads with blocked downlinks stalled their cluster

- **Found by:** The review of the fixes to the relaying.
- **Symptom:** When three of five downlinks fell to 0.05 Mbit/s, all 100 phones skipped for seconds.
- **Cause:** The lagging majority counted as normal, so its unconfirmed stripes filled the send window and no head counted as slow.
- **Fix:** A head that lags beside a peer that relays without a queue gets no stripes after 600 ms, and was replaced after 1 s; a [probe](bug-all-heads-slow-stall-cluster.md) now decides that. In the reported seed, 2,600 skips became none.
  Such a head no longer counts for the tower's capacity or the send window either; with the corrected window, that seed's motion rose from 0.52 to 1.
- **Test:** `RelayFaultTest.threeHeadsWithBlockedDownlinks_areReplaced` and `_costNoMotionOnceReplaced`.
- **Cost:** Not measured.
