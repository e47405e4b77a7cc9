# SIGTERM hid unsaved video

- **Found by:** The independent test a869-cameras.
- **Symptom:** With the origin down, `publish` exited with 143 and no message, like a clean stop.
- **Cause:** The shutdown hook returned after 3.4 s, before the spool was reported.
- **Fix:** The hook waits for the command, and halts with its exit code.
- **Test:** `PublishSourceTest.shouldExitAfterSigtermWithZeroOnlyIfAllVideoIsSaved`.
- **Cost:** Without an origin, a stop takes `--drain-timeout-s`. A clean stop gives 0 instead of 143.
