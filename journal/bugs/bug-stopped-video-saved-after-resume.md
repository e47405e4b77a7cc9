# Video of a stop was saved after the resume

- **Found by:** The independent check of recorded histories.
- **Symptom:** A publisher that was cut off during a stop later saved 26 of its segments, and a fan played them.
- **Cause:** The origin tested the stream's state at a chunk's arrival, not at its capture.
- **Fix:** Every replica derives each name's stops from the log's directories. A segment that overlaps one is discarded, also after the stream's removal.
- **Test:** `SpooledVideoTest.shouldDiscardVideoThatWasCapturedDuringAStop`.
- **Cost:** 20 more bytes per probe, which let the leader refuse such segments without receiving them.
