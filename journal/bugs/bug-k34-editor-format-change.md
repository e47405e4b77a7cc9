# The editor could not load a minute with two formats

- **Found by:** The review of known limits.
- **Symptom:** The preview was refused.
- **Cause:** A preview, like a replay, has one format.
- **Fix:** `GET streams` lists where each format starts, and the editor's window stays within one.
- **Test:** `ReplayEditorTest.loadsEachSideOfAChangeOfFormat`.
- **Cost:** Not measured.
