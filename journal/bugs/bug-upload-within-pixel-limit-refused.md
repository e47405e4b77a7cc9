# An upload below the pixel limit was refused

- **Found by:** The independent test of clients.
- **Symptom:** 3160x3160 got 422.
- **Cause:** ffmpeg compares `-max_pixels` with the aligned size.
- **Fix:** That option has a margin of an eighth; the probe enforces the exact limit.
- **Test:** `UploadNormaliserTest.acceptsAnUnalignedSizeJustBelowThePixelLimit`.
- **Cost:** Not measured.
