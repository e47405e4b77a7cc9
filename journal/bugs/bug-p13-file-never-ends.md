# A file of whole segments never ended its stream

- **Found by:** The test of the pages.
- **Symptom:** An 8 s file left its stream silent.
- **Cause:** Only the empty chunk that closes a short segment was marked as the last.
- **Fix:** A recording's camera looks one chunk ahead.
- **Test:** `PublishSourceTest.shouldMarkTheEndOfAFileThatFillsItsLastSegment`.
- **Cost:** Not measured.
