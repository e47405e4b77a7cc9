# A drain recreated a removed stream

- **Found by:** The independent review of the publisher's fixes.
- **Symptom:** The drain put the camera back on the fans' list, and `export` then gave 4 of 20 s.
- **Cause:** Video from before the stop was accepted, and created a new stream that took the name.
- **Fix:** All video captured before a removal is discarded. The leader ignores a probe until the publisher can convert its capture times.
- **Test:** `SpooledVideoTest.shouldNotRecreateARemovedStreamByDraining`.
- **Cost:** One more round trip when a publisher starts with a spool.
