# An AVI file written to a pipe was refused as too long

- **Found by:** The test of truncated uploads.
- **Symptom:** One second of video got 422, "longer than the limit of 64 s".
- **Cause:** Its header declares 2^30 frames, which ffmpeg writes if it cannot seek back.
- **Fix:** That count is no bound, so the transcoded duration decides.
- **Test:** `UploadNormaliserTest.keepsVideoDurationWithAnyAudioAndContainer`.
- **Cost:** None.
