# A standby without the copies took over

- **Found by:** The independent test of the fixes to the relaying, and the traces of [another bug](bug-slow-handover-delays-failover.md).
- **Symptom:** When all heads of a cluster lost their tower links, the deputies had no new video. Failover took up to 1.15 s at a delay of 80 to 160 ms, and 2.2 s where slots were scarce.
- **Cause:** The edge copies the suspect heads' stripes to the first standbys. But standbys date a loss by what each has heard, which differs by more than their ranks do, so another one often took over and found no slot.
  On a slow tower, the suspect heads' unconfirmed bytes also filled the send window, so nothing was left to copy.
- **Fix:** A standby with copies takes over after one query instead of three. If another is still first and can get no slot, the edge appoints the one with the copies, and gives it the lease.
  The copies are paced by their receivers' confirmations. The budget for false alarms no longer applies to silent heads; a block's start had used it up in seed 818662.
- **Result:** None of 50 seeds at the slow tower is late, against 4.
- **Test:** `RelayFaultTest.headsThatAllLoseASlowTower_areReplacedWithinOneSecond`, and seeds 1 and 14 of `successorOfASlowHead_isReplacedWithinOneSecond`, and `ReplacementSupplyTest.shouldCopyStripesOfSilentHeadsAfterRepeatedStalls`, which failed before.
- **Cost:** A stall of all of a cluster's heads starts a stand-in 60 ms sooner.
