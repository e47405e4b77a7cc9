# A private data track blocked live MPEG-TS

- **Found by:** The independent test of clients.
- **Symptom:** A pulled source timed out endlessly, and a pushed one stayed 13 s behind.
- **Cause:** ffmpeg holds back all tracks while it guesses one track's codec.
- **Fix:** Live inputs get `-max_probe_packets 1`.
- **Test:** `SourceRecoveryTest.publishesDespiteAPrivateDataTrack`.
- **Cost:** Not measured.
