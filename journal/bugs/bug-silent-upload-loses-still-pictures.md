# A silent upload lost its still pictures

- **Found by:** The independent test of clients.
- **Symptom:** A 16 s MP4 became 4 s.
- **Cause:** Any gap over 10 s without sound counted as a timestamp jump.
- **Fix:** MP4, Matroska and AVI have one timeline, so they keep gaps of up to 64 s. An intact MP4's last picture lasts until its declared end.
- **Test:** `SourceRecoveryTest.keepsTheStillPictureOfASilentUpload`.
- **Cost:** Not measured.
