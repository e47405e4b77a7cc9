# A backup that ended left the stream without video

- **Found by:** The independent test of ingest.
- **Symptom:** A 4 s URL played once, and the next backup never started.
- **Cause:** The chain of backups ended with its first member.
- **Fix:** A backup never ends: a recording is opened again, and a failure is silence, which starts the next one.
- **Test:** `PublishSourceTest`.
- **Cost:** Not measured.
