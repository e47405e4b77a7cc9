# Failed transcoding published the preview and deleted the original

- **Found by:** The independent test a869-storage. ffmpeg was killed for 12 s after an approval.
- **Cause:** The fifth failure gave up by publishing the preview. Attempts were counted in one `catch`, which a job that ends the JVM never reaches.
- **Fix:** The leader counts claims, delays each further one, and returns the upload to `pending` after five. `status` names it. The planner no longer accepts the preview as a result. See [the design](../upload-decisions.md).
- **Cost:** An upload whose every copy is damaged cannot be published. Log entries have version 6.
- **Test:** `UploadQueueTest`, `FanUploadTest.shouldNotPublishThePreviewIfEveryCopyOfTheFileIsDamaged`.
