# A killed ffmpeg deleted the stored video of a fan's camera

- **Found by:** Looking for the uploads' mistake elsewhere.
- **Cause:** Any failure of the transcoder of a stored recording finished it as truncated, which deletes its pieces.
- **Fix:** A failure that is not the file's gets eight attempts over 2 minutes.
- **Cost:** The feed ends that much later. After the eighth failure the video is still lost, and the end reason says so.
- **Test:** `FeedDurabilityTest.shouldSaveAcceptedVideoOfTwoKilledDecoders`.
