# A late resumption ended the resumed camera

- **Found by:** The independent test of ingest.
- **Symptom:** After a timed-out `resume` took effect, the next piece got 400.
- **Cause:** The new transcoder expected offset 0, and the API had no recovery from that answer.
- **Fix:** The piece gets 412, so the sender resumes again. The replaced transcoder saves what it had accepted. Making `resume` conditional would need a new
  parameter and a new log format.
- **Test:** `FeedDurabilityTest.shouldSaveAcceptedVideoAndAskForANewRecordingAfterALateResumption`.
- **Cost:** A late `resume` still costs one more recording.
