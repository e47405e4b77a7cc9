# A feed's backlog outlasted an operator's stop

- **Found by:** The independent review of the origin's commands.
- **Symptom:** An uplink stalled for 8 s during a stop, and all of that video was saved after the resume.
- **Cause:** A feed's capture time is when its chunk leaves the transcoder.
- **Fix:** `StopFilter` estimates the true time from the chunk's position in the recording, and withholds it if a stop has ended since. The estimate does not
  replace the capture time, because any error in it would move the playout deadlines.
- **Test:** `FeedDurabilityTest.shouldDiscardABacklogThatWasFilmedDuringAStop`.
- **Cost:** A feed can return one segment later after a resume. A backlog from just before the stop is discarded too.
