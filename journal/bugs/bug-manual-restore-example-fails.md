# The manual's restore example left the origin unable to start

- **Found by:** The follow-up of leads from a code review.
- **Symptom:** Replica 0 exited, because the directory belonged to replica 2.
- **Cause:** The example backed up one replica and restored on another.
- **Fix:** It uses replica 2 for both.
- **Test:** `BackupTest.shouldRestoreTheManualsExampleOnTheReplicaThatItBacksUp`.
- **Cost:** None known; not measured.
