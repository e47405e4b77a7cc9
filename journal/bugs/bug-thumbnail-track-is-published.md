# A file whose first video track is a thumbnail was refused

- **Found by:** The independent test a869-reports.
- **Symptom:** An intact MP4 file got 422, for video "in a further track".
- **Cause:** The decoder took the first video track that is not marked as cover art.
- **Fix:** If a file has several, `VideoProbe` counts their frames. A track with less than an eighth of the pixels of another is a thumbnail; of the rest, the default or else the first one is published.
- **Test:** `CompletenessTest.publishesTheMainVideoTrackBehindAThumbnail`.
- **Cost:** One more run of ffprobe for such a file.
