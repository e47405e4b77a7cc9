# An unreadable file stopped the replica at every read

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** Three exits in three requests.
- **Cause:** A read error was treated like a failed write. An unreadable log prevented every start, and corruption found
  while answering a peer started no repair.
- **Fix:** An unreadable segment file or log page counts as corrupt. A peer's request starts the repair too.
- **Test:** `DegradedDiskTest.shouldReplaceUnreadableSegmentFiles` and `shouldRepairCorruptFilesThatAPeerRequests`;
  `DamagedLogTest.shouldRecoverAnUnreadableLog`.
- **Cost:** None known; not measured.
