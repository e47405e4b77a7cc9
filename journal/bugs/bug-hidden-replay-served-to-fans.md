# Fans got a stopped stream's thumbnail

- **Found by:** The independent check of recorded histories.
- **Symptom:** 200 with a picture and a title.
- **Cause:** Only the listing tested `hidden`.
- **Fix:** Every fan's read does, and the leader refuses a fan's cut of a stopped stream.
- **Test:** `ApiConsistencyTest.shouldHideAStoppedStreamsReplayFromFansAndKeepItsVideoAfterRemoval`, `ReplayEditingTest.shouldRefuseAFansCutOfAStoppedStream`.
- **Cost:** Not measured.
