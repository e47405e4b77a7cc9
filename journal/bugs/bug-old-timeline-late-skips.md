# A starting phone skipped late by an old timeline

- **Found by:** `RestartPlayoutTest`, once a change to the relaying had shifted its random draws.
- **Symptom:** A phone that learned the time just as a segment was due skipped two earlier ones, 2 and 4 s late.
- **Cause:** By a neighbour's old timeline they were unpublished, and so could have been a backlog. It waited for a newer one only until the next number was due.
- **Fix:** If a number looks both unpublished and expired, the phone starts its outcomes with the next current timeline, or after a quarter of the playout delay.
- **Test:** `RestartPlayoutTest.shouldSkipNothingLateIfItLearnsTheTimeJustBeforeANewTimeline`, which failed before.
- **Cost:** The first outcome of such a phone can be that much later.
