# An edit list was misapplied, and excluded video was published

- **Found by:** The independent test a869-reports.
- **Symptom:** A MOV file with a slow-motion edit gave a clip with seconds that its edits exclude. An HEVC file with open GOPs and a cut gave reordered and missing frames. Both got 201.
- **Cause:** ffmpeg's demuxer ignores an edit's rate, fills an empty edit after a track's start from the start of the media, and only shifts the timestamps of fragments. It starts each further edit at a key frame without a flush of the decoder. The check of a recording compares that demuxer with itself.
- **Fix:** `EditListCheck` reads the edits from the moov box, and refuses these four cases with their cause before anything is decoded. A server without ranges may serve a live camera, so its recording is checked after the download.
- **Not built:** A decoder process per edit would follow them all. Each needs a copy of the file with its own `elst` boxes, because the tracks' edits differ and ffmpeg has no option to choose one.
- **Test:** `EditListCheckTest`.
- **Cost:** One more run of ffprobe per MP4 or MOV file with unusual edits, and a pass over the packets of H.264 or HEVC with several edits. The refused files must be exported again.
