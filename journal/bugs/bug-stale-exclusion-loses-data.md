# An overruled exclusion still counted as proof

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** An emptied replica and a cut-off one resumed without 70 of 100 acknowledged segments.
- **Cause:** After `--disk-is-current`, two replicas commit without the third, whose log still says that one of them is
  excluded.
- **Fix:** A restarting replica accepts an exclusion only if its own log is intact and excludes the same replica.
- **Test:** `LostReplicaTest.shouldNotLetAnEmptyReplicaTrustAnOverruledExclusion`.
- **Cost:** With one replica lost, a second one whose disk is empty, damaged or noticeably old no longer resumes
  unaided. It waits until the lost one starts, on an empty directory if necessary.
