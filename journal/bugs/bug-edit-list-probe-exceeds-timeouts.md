# The check of edit lists made intact recordings time out

- **Found by:** The test of the cameras' fixes.
- **Symptom:** An MP4 file of several hours exceeded the probe's 20 s. A URL with 150 fragments and 70 ms per request exceeded the 15 s until the first picture.
- **Cause:** The trace has several lines per sample, which were read by the character. A URL was probed twice within the timeout of its connection.
- **Fix:** The log is read in blocks, and the trace of an operator's recording may take 10 minutes. A URL is probed once, outside the connection's timeout.
- **Test:** None for the timeouts, which take 15 s or more of real time. `EditListCheckTest` covers the probe of a URL.
- **Cost:** The start of a long or fragmented recording still waits for that probe.
