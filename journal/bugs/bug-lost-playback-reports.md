# The match report omitted outages

- **Symptom:** With both edges of a sector down for 20 s of 900, the report's shares were 2.3 points too high.
- **Cause:** A phone reset its counts with every status, even one that it could not send. The lost reports were those with the skips.
- **Fix:** One bit of the TimeReply confirms that a report is counted. `PlaybackBacklog` repeats the others after 15 s in a LatePlayback, with their age.
  The edge detects duplicates by the status's send time, and stores late counts under the minute of their playback. A run without faults has the same bytes on the tower as before.
- **Rejected:** Adding the unconfirmed counts to the next status needs no message, but puts a whole outage into one minute, which inflates `peak_viewers`, and the edge's limit of two minutes cuts it off.
- **Duplicates across edges:** The first fix counted a report twice if its confirmation was lost and the phone then changed its edge. Storing an id for every report would take about 5 MB a minute.
  An edge now stores only the ids of each phone's latest reports and of those before an interruption, in one file that it replaces. A report that was sent before is stored singly, and `ReportBuilder` drops it if its id is known.
- **A lost confirmation before a confirmed report:** That fix forgot an id when the phone's next report arrived, on the guess that a phone that keeps reporting gets its answers. It may have missed only one, and repeat that report to another edge.
  A spare bit of each status now says whether an earlier report is unconfirmed. The edge forgets an id only at a status without that bit, within the 15 s before a repetition. The bit alone is not enough: a phone can repeat the report elsewhere, and return with nothing pending.
- **The camera:** The edge inferred it from the previous status, which may be lost. After a switch, the report now names it.
- **Test:** `LatePlaybackTest`, whose outages fail without the backlog; `MatchReportSimulationTest.outageOfBothEdges_countsTheSkippedSegments`.
