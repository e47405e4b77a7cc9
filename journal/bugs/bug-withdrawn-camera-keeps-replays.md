# A withdrawal missed a resumed camera's replays

- **Found by:** The independent check of recorded histories.
- **Symptom:** A fan resumed a removed camera, and its earlier replay survived the withdrawal.
- **Cause:** The feed stayed open, and got a second stream id.
- **Fix:** Removing the stream ends the feed, and a feed gets one stream. A withdrawal covers all stream ids in older logs.
- **Test:** `CameraLifecycleTest.shouldNotLetARemovedFanCameraResume`.
- **Cost:** Not measured.
