# Other users could read a feed's recording

- **Found by:** An independent audit, as a lead.
- **Symptom:** The files in `gareplay-recordings`, with unapproved video and its metadata, had mode 644.
- **Cause:** They were created with the default mode, unlike the origin's other files.
- **Fix:** They get mode 600.
- **Test:** `FeedDurabilityTest.shouldHideItsRecordingFromOtherUsers`.
- **Cost:** None.
