# Live DASH without a timeline stalled

- **Found by:** The independent test of clients.
- **Symptom:** 10 s of video a minute, and 18,000 requests for segments that did not exist.
- **Cause:** ffmpeg reads ahead. After a 404 it requests the next number at once, and never returns.
- **Fix:** After 20 skipped segments without a picture, `publish` reconnects, and ffmpeg reads in real time from then on.
- **Failed attempt:** Counting every 404. The independent test of the fix showed that healthy DASH with a timeline then paused for up to 13 s. There ffmpeg reloads the manifest and recovers, so those no longer count.
- **Test:** `DecoderLogTest.reportsAMissingDashSegmentUnlessTheManifestIsReloaded`, `SourceRecoveryTest.staysBehindTheEndOfLiveDashWithoutATimeline`.
- **Cost:** One reconnection, which lost two or three frames with ffmpeg 5.1 and 9.
