# The match report counted video under the previous camera

- **Symptom:** After 10 switches between a camera with 1 s segments and one with 200 ms, a phone had played 27 and 78 s, and the report had 52 and 73 s.
- **Cause:** The phone assumed that all outcomes in the first report after a switch precede that switch. It plays the new camera's cached group at once, and without an edge it does not report at all.
- **Fix:** `PlaybackCounter` counts per stream. A report takes the oldest stream's counts, and the next follows within 1.5 s if those of another former stream remain.
- **Test:** `LatePlaybackTest.shouldCountACachedSegmentUnderTheNewCamera`, `PlaybackCounterTest`.
