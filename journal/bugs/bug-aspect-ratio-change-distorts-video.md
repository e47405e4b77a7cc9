# A change of aspect ratio distorted the picture

- **Found by:** The independent test of clients.
- **Symptom:** 4:3 was stretched after 16:9.
- **Cause:** The `scale` and `pad` filters computed their sizes once.
- **Fix:** They do so per frame. ffmpeg 9 also gave every frame the ratio that its probe had decoded. From ffmpeg 7, `codec_whitelist` therefore keeps the probe from decoding
  H.264, HEVC and MPEG-2.
- **Test:** `SourceRecoveryTest.followsAChangeOfAspectRatio`, run on ffmpeg 5.1, which CI has, and on 9.0. The product uses whichever is installed.
- **Failed attempts:** `-aspect` and `-sar` are refused or ignored for an input, and a live input needs the probe. The log names no new ratio at any level up to debug.
- **Cost:** Not measured. The probe no longer finds the reordering depth of H.264 that does not declare it, so the decoder learns it from the first pictures.
