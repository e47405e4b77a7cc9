# A failover restored a publisher's title

- **Found by:** The independent check of recorded histories.
- **Symptom:** A title that the operator had cleared returned.
- **Cause:** Each new leader applied the publisher's title if the title equalled the name.
- **Fix:** It does so only if the stream has never had a title.
- **Test:** `CameraLifecycleTest.shouldKeepAClearedTitleAcrossAFailover`.
- **Cost:** Not measured.
