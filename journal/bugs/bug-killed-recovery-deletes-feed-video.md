# A killed ffmpeg deleted the stored video of a fan's camera

- **Found by:** Looking for the uploads' mistake elsewhere.
- **Cause:** Any failure of the transcoder of a stored recording finished it as truncated, which deletes its pieces.
- **Fix:** A failure that is not the file's gets four attempts, and then [the next replica takes over](bug-io-error-deletes-feed-video.md).
- **Cost:** The feed ends later.
- **Test:** `FeedDurabilityTest.shouldSaveAcceptedVideoOfTwoKilledDecoders`.
