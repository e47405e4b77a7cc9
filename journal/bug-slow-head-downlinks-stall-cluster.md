# Three heads with blocked downlinks stalled their cluster

- **Found by:** The review of the fixes to the relaying.
- **Symptom:** When three of five downlinks fell to 0.05 Mbit/s, all 100 phones skipped for seconds.
- **Cause:** The lagging majority counted as normal, so its unconfirmed stripes filled the send window and no head counted as slow.
- **Fix:** A head that lags beside a peer that relays without a queue gets no stripes after 600 ms, and is replaced after 1 s. In the reported seed, 2,600 skips became none.
- **Open:** The edge still takes the lag for the tower's capacity, so that seed plays key layers for several seconds.
- **Test:** `RelayFaultTest.threeHeadsWithBlockedDownlinks_areReplaced`.
- **Cost:** Not measured.
