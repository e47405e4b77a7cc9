# A corrupt spool file was dropped silently

- **Found by:** The independent test a869-storage.
- **Symptom:** After a flipped bit, `publish --drain` saved 4 of 6 s, and exited with 0.
- **Cause:** Recovery took any invalid frame for an interrupted capture.
- **Fix:** A torn write loses captured video too, so the two need not be told apart: each such file counts as a discarded segment.
- **Test:** `SpoolCommandTest.shouldReportTheVideoOfACorruptSpoolFile`.
- **Cost:** The run after a power loss can exit with 2.
