# A starved tower lost key frames

- **Found by:** `scenarios/starved-tower.json`.
- **Symptom:** `key_share` was 0.80 to 0.84.
- **Cause:** Bursts at the declared capacity, as in [K1](bug-k1-congested-edge-change.md).
- **Fix:** The send window gave a `key_share` of 1, but 15 to 20 false takeovers instead of 7: the last head to drain a burst was removed as slow. That rule now requires that most peers have had no queue for 3 s, and standbys get no assignment for a change of the spare airtime. In the first 30 s, 6 false takeovers became 1.
- **Not addressed:** One slow head can still pass for its edge's capacity for some seconds. A replay's effect on a congested tower was not measured again.
- **Test:** `RelayFaultTest.starvedTower_keepsKeyLayersAndHeads`.
- **Cost:** Not measured alone; see [the combined cost](relaying-costs.md).
