# A private data track blocked live MPEG-TS

- **Found by:** The independent test of clients.
- **Symptom:** A pulled source timed out endlessly, and a pushed one stayed 13 s behind.
- **Cause:** ffmpeg holds back all tracks while it guesses one track's codec.
- **Fix:** Live inputs get `-max_probe_packets 8`. With 1, MP2 audio in a private track went unrecognised, as the review of the fix showed.
- **Test:** `SourceRecoveryTest.publishesDespiteAPrivateDataTrack`.
- **Cost:** The start waits for 8 of the data track's packets.
