# `publish` exited with 0 after losing video

- **Found by:** The follow-up of the independent tests' leads.
- **Symptom:** On a stopped stream, `publish` and `publish --drain` saved nothing and exited with 0.
- **Cause:** The command checked only that the spool was empty.
- **Fix:** It counts discarded segments by reason, prints the counts and exits with 2. A reason is logged once between acknowledgements, not per segment.
- **Test:** `OriginCommandsTest.shouldSpoolWhileTheOriginIsDownAndManageClipsOnceItIsUp`.
- **Cost:** Scripts see exit code 2 after any discarded segment.
