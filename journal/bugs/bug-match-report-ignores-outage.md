# The match report showed 100 % moving video after a blackout

- **Found by:** The independent test a869-cameras, and the test of the pages (P6).
- **Symptom:** 20 s without a camera, or 38 s with all cameras stopped, were in no share, and the stop was no incident.
- **Cause:** Only segments with an outcome counted, and a pause leaves its numbers unused.
- **Fix:** The edge measures each camera's outages by the origin's timelines, and adds them to the skipped time of each subscribed phone. Segments that the phone then skips for the same time are subtracted. A camera that has ended normally counts nothing, or the end of every match would be an outage.
- **Cost:** A wait is not part of a report, so a change of edge loses up to 10 s of it per phone.
- **Test:** `LatePlaybackTest.shouldCountTheWaitForACameraThatIsStoppedOrSilent`, `AudienceCounterTest.shouldNotCountTheSkippedBacklogOfAnOutageBesideItsWait`.
