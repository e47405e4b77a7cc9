# A starved tower lost key frames

- **Found by:** `scenarios/starved-tower.json`.
- **Symptom:** `key_share` was 0.80 to 0.84.
- **Cause:** Bursts at the declared capacity, as in [K1](bug-k1-congested-edge-change.md).
- **Fix:** The send window gave a `key_share` of 1, but 15 to 20 false takeovers instead of 7: the last head to drain a burst was removed as slow. That rule now requires that most peers have had no queue for 3 s, and standbys get no assignment for a change of the spare airtime. In the first 30 s, 6 false takeovers became 1.
  [Slow heads](bug-slow-head-downlinks-stall-cluster.md) beside a working peer no longer pass for the capacity. The estimate grows ever faster without a queue: from 2 to 100 Mbit/s within 10 s instead of 23.
- **Open:** If most of an edge's heads are slow and none has a working peer, their lag still lowers the estimate, for about 5 s in an extract of seed 90817.
- **Test:** `RelayFaultTest.starvedTower_keepsKeyLayersAndHeads`, `TowerMeterTest.shouldReturnFromStarvationWithinTenSeconds`.
- **Cost:** Not measured alone; see [the combined cost](../relaying-costs.md).
