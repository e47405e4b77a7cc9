# An MPEG-TS recording lost its rest after a change of tracks

- **Found by:** The independent test of clients.
- **Symptom:** After a new audio codec or new PIDs, half of an upload or a file was silent or absent, with 201 or exit code 0.
- **Cause:** `TrackMonitor` judged only live sources.
- **Fix:** It also judges MPEG-TS recordings, as does a further video track in the only program. An upload gets 422; `publish` saves what it can decode, and exits with 2.
- **Test:** `SourceRecoveryTest.reportsTheChangedTracksOfAFile`.
- **Cost:** Such a recording has to be split.
