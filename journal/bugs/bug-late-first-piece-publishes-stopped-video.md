# A late first piece published video from a stop

- **Found by:** The independent test of the core, at a869f147.
- **Symptom:** A fan resumed a feed during a stop, and the first piece arrived 8 s later, after the stop. 6 s from the stop were published.
- **Cause:** A live recording was dated by its first piece's arrival.
- **Fix:** It is dated by the request that started it, as its recovery already was.
- **Test:** `FeedDurabilityTest.shouldWithholdARecordingThatBeganDuringAStopIfItsFirstPieceIsLate`.
- **Cost:** A sender that starts to film some seconds after that request has as much more video withheld after a stop.
