# A slow `export` of a live stream did not end

- **Found by:** A lead of the audit of the operator's tools; reproduced by the test below.
- **Symptom:** The export included segments that were saved meanwhile, so over a link below the bitrate it ran as long as the camera.
- **Cause:** It asked for the next page of segments after downloading each one.
- **Fix:** It lists all pages first.
- **Test:** `ApiConsistencyTest.shouldEndAnExportThatIsSlowerThanItsLiveStream`.
- **Cost:** None.
