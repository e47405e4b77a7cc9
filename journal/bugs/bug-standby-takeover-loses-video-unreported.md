# A standby's takeover lost video unreported

- **Found by:** The independent test a869-cameras.
- **Symptom:** 1.6 s were missing, and `status` listed no drop.
- **Cause:** The standby had discarded its key frame as superseded, so the rest of that group of pictures could not be saved. The origin compares capture times only within one publisher's run.
- **Fix:** The publisher adds those segments to the loss that it reports, like those of a full disk or a corrupt file. Saving them would repeat the video since that key frame, so they stay lost.
- **Test:** `WithheldVideoTest.shouldReportTheVideoThatAStandbyDiscardsForItsSupersededKeyFrame`.
- **Cost:** None.
