# A repaired host brought back the match before last

- **Found by:** The independent test of the operator's tools.
- **Symptom:** Two fresh replicas copied an old match, and its tickets were valid again.
- **Cause:** The marker named only the match just retired, and any other was copied.
- **Fix:** The marker lists every match retired on that host. A marked replica copies a match only if it was restored,
  or if it is not on the list and either runs or succeeded the same retired match. A restored match has a new id, so a
  host that returns with the marker of the earlier retirement can join it.
- **Rejected:** Ordering matches by time, which trusts wall clocks, or by a counter, which new directories reset.
- **Test:** `RetiredMatchTest`, `BackupTest.shouldRememberEveryRetiredMatch`.
- **Cost:** State records gain 8 bytes, and the protocol between replicas is version 4. A host that missed two matches
  joins only while the current one runs, or on an empty directory.
