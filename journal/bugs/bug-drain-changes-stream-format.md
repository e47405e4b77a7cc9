# `publish --drain` changed the stream's format

- **Found by:** The independent test of the origin.
- **Symptom:** After a drain, the directory listed the six default renditions, which no segment had.
- **Cause:** With an empty spool, the publisher announced its command line's format.
- **Fix:** A drain sends no title, and no probe once its spool is empty.
- **Test:** `SpooledVideoTest.shouldDrainWithoutChangingTheDirectory`.
- **Cost:** `--title` has no effect with `--drain`.
