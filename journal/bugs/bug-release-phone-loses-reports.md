# A phone of a869f147 lost its late reports at a new edge

- **Found by:** The test of the phones' fixes.
- **Symptom:** The edge accepted the phone, but the report lacked its 40 s without a tower link.
- **Cause:** The confirmation had moved from bit 7 of the TimeReply to a message that this phone ignores.
- **Fix:** Bit 7 means "counted" again. An appended byte tells a current phone to wait for the PlaybackConfirmation.
- **Cost:** A phone of a869f147 discards a report before it is stored, as it does at an edge of that release.
- **Test:** `LatePlaybackTest.shouldConfirmReportsToAPhoneThatReadsNoAppendedField`.
