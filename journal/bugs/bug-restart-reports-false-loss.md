# A restart of all servers was reported as lost records

- **Found by:** The test of the phones' fixes.
- **Symptom:** `report` exited with 1, and named a loss that ended 10 minutes before the venue's first start.
- **Cause:** The edge converts its previous process's last match time with the current offset, which jumps when all servers restart.
- **Fix:** That time is taken as a lower bound, so it proves a loss only in the gap directly before the restart.
- **Cost:** If a disk is lost in such a restart, the named period still ends too early, by the jump.
- **Test:** `ReportBuilderTest.namesNoLossIfMatchTimeJumpsAtARestart`.
