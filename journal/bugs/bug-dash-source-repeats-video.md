# Live DASH repeated its segments

- **Found by:** The independent test of clients.
- **Symptom:** The stream returned to one segment again and again.
- **Cause:** The repeats come from ffmpeg 5.1 within one connection, once the window slides.
- **Fix:** `RewindFilter` drops a DASH source's old timestamps, and reconnects when a rewind exceeds 12 s.
- **Test:** `RepeatFilterTest.dropsTheSegmentsThatDashRepeatsWithinAConnection`.
- **Cost:** Such a source is reconnected regularly, with a warning.
