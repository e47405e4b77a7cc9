# A withdrawn camera kept its withheld video

- **Found by:** The independent test a869-operator.
- **Symptom:** `status` recommended `spool publish`, which then timed out.
- **Cause:** Nothing deleted those segments.
- **Fix:** Each replica deletes them when it applies the withdrawal, or the removal of the stream.
- **Test:** `SpoolCommandTest.shouldResolveTheWithheldSegmentsOfAFansCamera` with `withdraw`.
- **Cost:** An upgrade deletes those of cameras that were withdrawn earlier.
