# The check of edit lists made intact recordings time out

- **Found by:** The test of the cameras' fixes.
- **Symptom:** An MP4 file of several hours exceeded the probe's 20 s. A URL with 150 fragments and 70 ms per request exceeded the 15 s until the first picture.
- **Cause:** The trace has several lines per sample, which were read by the character. A URL was probed twice within the timeout of its connection.
- **Fix:** `MovieHeader` reads the edits from the moov box. ffprobe runs only for unusual edits or several video tracks, without a trace, and outside the connection's timeout.
- **Test:** `EditListCheckTest.requestsNoFragmentOfAnUneditedRecording`. The timeouts themselves have none, because they take 15 s or more of real time.
- **Cost:** A URL's moov box is downloaded once more. A fragmented URL whose edit has a duration still waits for one probe. The edits in a compressed moov box of QuickTime are not checked.
