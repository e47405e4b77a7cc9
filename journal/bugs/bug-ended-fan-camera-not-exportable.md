# An ended fan camera could not be exported

- **Found by:** The independent test of the operator's tools.
- **Symptom:** `export --stream` got 404.
- **Cause:** The API resolved names only in the directory.
- **Fix:** `StreamHistory` keeps each name's last entry. The operator can download any of them, and cut those that were neither removed nor withdrawn.
- **Test:** `FeedFailoverTest`, `ApiConsistencyTest.shouldHideAStoppedStreamsReplayFromFansAndKeepItsVideoAfterRemoval`.
- **Cost:** Not measured.
