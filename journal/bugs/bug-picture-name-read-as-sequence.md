# A picture with %d in its name was refused

- **Found by:** The independent test of clients, as a lead.
- **Symptom:** `--backup 100%done.png` failed.
- **Cause:** ffmpeg took the name for the pattern of a numbered sequence.
- **Fix:** Such a picture is opened with `-pattern_type none`.
- **Test:** `SourceRecoveryTest.repeatsAPictureWhoseNameLooksLikeASequence`.
- **Cost:** None.
