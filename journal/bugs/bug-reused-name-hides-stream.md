# A reused name hid a removed stream's video

- **Found by:** An independent review of the fixes.
- **Symptom:** `export` could not reach a removed stream once a new one had its name. By the code, it could also mix the two.
- **Cause:** Each request resolved the name again, to its latest stream.
- **Fix:** The segment routes and `export` accept a stream id, and `export` keeps that of its first page.
- **Test:** `ApiConsistencyTest.shouldDownloadARemovedStreamAfterItsNameIsReused`.
- **Cost:** Not measured.
