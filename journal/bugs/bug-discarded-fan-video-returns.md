# A fan camera's discarded video returned after a crash

- **Found by:** The independent test of the core, at a869f147.
- **Symptom:** After `spool discard` and a crash of the camera's host, all discarded segments were withheld again, and `spool publish` published them.
- **Cause:** The recording's checkpoint passes only saved segments, and the state forgot a deleted segment's token.
- **Fix:** The state keeps the deleted tokens, and the leader withholds none of them again.
- **Test:** `WithheldFeedSegmentsTest.shouldNotWithholdADeletedSegmentAgain`.
- **Cost:** One token in memory for each deleted segment. Discarding a truncated segment also discards its remainder.
