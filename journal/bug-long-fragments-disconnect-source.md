# Long MP4 fragments disconnect a healthy source (open)

- **Found by:** The independent review of the ingest fixes.
- **Symptom:** With 5 s fragments over TCP, 150 of 600 frames were saved. Over HTTP, it takes a first fragment that is shorter than the later ones.
- **Cause:** The socket's read timeout is set before the format is known, and the decoder's timeout grows only by the first fragment.
- **Fix:** None yet. A larger `--input-timeout-s` raises both timeouts.
- **Test:** `SourceRecoveryTest.waitsForTheNextLongFragmentOverTcp`, expected to fail.
