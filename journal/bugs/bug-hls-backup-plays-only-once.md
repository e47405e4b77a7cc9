# An HLS recording played only once as a backup

- **Found by:** The independent test of clients.
- **Symptom:** 6 s were saved in 30 s.
- **Cause:** `RepeatFilter` took the deliberate repetition for the overlap of a reconnection.
- **Fix:** Only a live source keeps that filter between connections.
- **Test:** `HttpRecordingTest.repeatsAnHlsRecordingAsABackup`.
- **Cost:** None.
