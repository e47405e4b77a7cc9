# A cluster stalls when all its heads' downlinks are slow (open)

- **Found by:** The independent review of the relaying's fixes.
- **Symptom:** When every head's downlink falls to 0.05 Mbit/s beside fast members, all phones skip for 25 s or more, and no promise is reported as broken.
  With one head per cluster that crashes, and a slow replacement, 10 of 12 seeds stay degraded to the end of a 24 s run. **That was 7 of 12 at baccf754**; reverting any one of eleven later changes did not restore the three.
- **Probable cause:** A head counts as blocked only beside a fast lease holder. Without one, its lag passes for congestion of the sector.
- **Fix:** None was attempted, for lack of time. Standbys' prompt confirmations are no proof, because small messages also pass a congested tower. One trial handover, with the lease's back-off, would tell the two apart.
- **Test:** Expected to fail: `RelayFaultTest.onlyHeadsWithBlockedDownlinks_areReplaced`.
