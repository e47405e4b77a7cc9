# An interrupted recording gave exit code 0

- **Found by:** The test of the cameras' fixes.
- **Symptom:** SIGTERM after 55 of 300 frames of a file gave exit code 0.
- **Cause:** The exit code followed only from the spool and the discarded frames.
- **Fix:** A signal during a recording without `--loop` gives exit code 2, after the spool is sent.
- **Test:** `PublishSourceTest.shouldFailAfterSigtermWithinARecording`.
- **Cost:** A signal during the final check of a complete recording also gives 2.
