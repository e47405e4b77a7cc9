# A cluster stalled when all its heads' downlinks were slow

- **Found by:** The independent review of the relaying's fixes.
- **Symptom:** When every head's downlink fell to 0.05 Mbit/s beside fast members, all phones skipped for 25 s or more, and no promise was reported as broken.
  At 0.3 and 0.5 Mbit/s they played mostly key layers. With one head per cluster that crashes, and a slow replacement, 10 of 12 seeds stayed degraded, against 7 at baccf754.
- **Cause:** A head counted as blocked only beside a fast lease holder. Without one, its lag passed for congestion of the sector, and only a chance takeover ended the stall. The change that made that chance rarer was not identified.
- **Fix:** `DownlinkProbe` measures a standby while most heads lag. A congested sector serves both at the same rate. If the standby is three times as fast, the heads are handed over and the tower's estimate is discarded.
- **Result:** The table has `motion_share` of 24 s runs with the fault at 7.43 s. On 238 small campaign seeds, 156 probes replaced no head.
- **Test:** `RelayFaultTest.onlyHeadsWithBlockedDownlinks_areReplaced`, which failed before, and `allFiveHeadsWithSlowDownlinks_areReplaced`. `starvedTower_keepsKeyLayersAndHeads` covers real congestion.
- **Cost:** Up to 32 kB per probe, and on average at most 32 kbit/s per edge, only while heads lag.

| Heads' downlinks | Seeds | b1aa4f08 | With the probe |
|---|---|---|---|
| Lone replacements at 0.05 Mbit/s | 12 | 0.16 to 0.95 | 0.999 to 1 |
| Five at 0.05 Mbit/s, 0.8 Mbit/s of video | 6 | 0.17 to 0.97 | 0.89 to 1 |
| Five at 0.05 Mbit/s, 4 Mbit/s in 2 s segments | 6 | 0 | 0.86 to 0.99 |
| Five at 0.3 Mbit/s, 3 Mbit/s of video | 6 | 0.20 to 1 | 0.99 to 1 |
| One at 0.5 Mbit/s, 2 Mbit/s of video | 6 | 0.19 to 0.60 | 1 |
