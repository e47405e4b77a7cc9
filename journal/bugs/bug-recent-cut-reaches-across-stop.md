# "Last 10 seconds" reached across a stop

- **Found by:** The independent test of the pages (P4).
- **Symptom:** 4 s after a resumption, a cut included 7 s from before the stop. Another was refused for a withdrawn moment before the stop.
- **Cause:** The cut counted back on the stream's timeline, which omits pauses.
- **Fix:** `ClipCutter.selectBefore` starts no earlier than the latest resumption.
- **Test:** `MomentTest.shouldNotReachAcrossAStopInACutOfTheLatestVideo`.
- **Cost:** Until a resumed camera has video, such a cut gets 409. Cuts by position are unaffected.
