# The match report omitted outages

- **Symptom:** With both edges of a sector down for 20 s of 900, the report's shares were 2.3 points too high.
- **Cause:** A phone reset its counts with every status, even one that it could not send. The lost reports were those with the skips.
- **Fix:** One bit of the TimeReply confirms that a report is counted. `PlaybackBacklog` repeats the others after 15 s in a LatePlayback, with their age.
  The edge detects duplicates by the status's send time, and stores late counts under the minute of their playback. A run without faults has the same bytes on the tower as before.
- **Rejected:** Adding the unconfirmed counts to the next status needs no message, but puts a whole outage into one minute, which inflates `peak_viewers`, and the edge's limit of two minutes cuts it off.
- **Limits:** Edges store nothing that identifies a phone, so a report whose confirmation is lost counts twice if the phone then changes its edge. If the status of a switch of cameras is lost
  and the session survives, the next report counts under the old camera.
- **Test:** `LatePlaybackTest`, whose outages fail without the backlog; `MatchReportSimulationTest.outageOfBothEdges_countsTheSkippedSegments`.
