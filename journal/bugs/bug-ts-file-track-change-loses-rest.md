# An MPEG-TS recording lost its rest after a change of tracks

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** The independent test of clients.
- **Symptom:** After a new audio codec or new PIDs, half of an upload or a file was silent or absent, with 201 or exit code 0.
- **Cause:** `TrackMonitor` judged only live sources.
- **Fix:** It also judges an MPEG-TS recording at its end, as does a video track that the only program gains. An upload gets 422; `publish` saves what it can decode, and exits with 2.
- **Failed attempt:** Any passing problem, and any unread video track, counted. The independent test of the fix had files with packet loss, a pause or an unused PID refused.
- **Test:** `SourceRecoveryTest.acceptsAFileWhoseAudioPausesAfterNewTables`, `acceptsAFileWithAnUnusedVideoTrack`, `SourceRecoveryTest.reportsTheChangedTracksOfAFile`.
- **Cost:** Such a recording has to be split. An audio track that changes its codec and later changes back is not reported.
