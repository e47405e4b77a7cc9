# A crashed replica's directory was certified as whole

- **Found by:** The independent test of the operator's tools.
- **Symptom:** A verified backup had 20 of 72 acknowledged segments.
- **Cause:** An open exclusion counted as proof that nothing was committed later, but `--disk-is-current` overrules it.
- **Fix:** Only a seal, a second directory or a single replica proves a backup whole.
- **Rejected:** Accepting an exclusion after a clean stop: the other two can continue after that too.
- **Test:** `BackupTest.shouldRefuseAReplicaThatStoppedWhileTheThirdWasExcluded`.
- **Cost:** With one replica lost, the survivor that stopped first needs the other's directory.
