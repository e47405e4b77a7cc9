# The rehearsal counted 119 frames in a replay of 120

- **Found by:** The third of three consecutive runs of `scripts/rehearse`, on a loaded machine.
- **Symptom:** A phone's replay of 4 s had 119 frames. The saved segments, trimmed as the phone trims them, have 120.
- **Cause:** Probably a change of rendition within the replay; the phone's choice was not logged. ffmpeg rebuilds its filters at a new size, and `fps` drops the frame that it holds.
  A complete file of 120 frames with one change of size gave 119 under ffmpeg 5.1 and 9.
- **Fix:** The count keeps its filters, and that file gives 120. The limits are unchanged.
- **Test:** `scripts/rehearse`.
- **Cost:** None.
