# A live HTTP source ended `publish`

- **Found by:** The independent test of ingest.
- **Symptom:** One closed connection of HTTP-FLV or MP4 gave exit code 0.
- **Cause:** Any declared duration counted as a file.
- **Fix:** A recording has a size, a finished playlist, or a duration that its frames bear out and no fragment brand.
- **Test:** `SourceRecoveryTest.endsOnlyAtTheEndOfARecording`.
- **Cost:** A fragmented MP4 file that is served without a length counts as live.
