# An MPEG-TS file over HTTP repeated at five times real time

- **Found by:** The independent test of clients.
- **Symptom:** 120 s were saved in 20 s.
- **Cause:** ffmpeg logs neither a duration nor a size for it, and each reconnection gained another 10 s of lead.
- **Fix:** At the first clean end of such a source, ffprobe reads its size. A pacer that is ahead survives a reconnection.
- **Test:** `SourceRecoveryTest.endsWithARecordingThatHasASizeButNoDuration`.
- **Cost:** A live HTTP source's first reconnection takes one more request, for up to 3 s.
