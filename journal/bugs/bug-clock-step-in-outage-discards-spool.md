# A slow wall clock made the leader discard a spool

- **Found by:** The independent check of recorded histories.
- **Symptom:** All servers and the publisher restarted, and the leader's wall clock was 30 s slow. It discarded 30 s of the spool as older than another publisher's video.
- **Cause:** A run without match time has only wall clocks for its capture times, and the size of the jump came from the leader's own clock. Nothing linked the two runs of the publisher.
- **Fix:** The first entry after a jump has the median clock's offset. A run's id also names the last acknowledged run of its spool. Video that continues that spool is never
  discarded on an estimated time, unless a stop has ended since the last saved segment. A standby gets no such exemption, because its spool may be a copy.
  For a new spool and a step of most clocks, nothing tells its video from a standby's older video, so it is [withheld](../withheld-video.md).
- **Test:** `SpooledVideoTest.shouldSaveARestartedPublishersSpoolAfterTheOriginsClocksStepBack` and `shouldSaveANewSpoolAfterARestartWithOneSlowClock`; both failed before.
- **Cost:** One small file per spool, written once per run.
