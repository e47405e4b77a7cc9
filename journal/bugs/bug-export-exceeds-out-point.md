# An export ran beyond its out point

- **Found by:** The independent follow-up of leads.
- **Symptom:** A 4,000 ms clip lasted 4,020 ms.
- **Cause:** Stream copy keeps the last frame whole.
- **Fix:** The `setts` filter shortened the frames that span either point. [An edit list has replaced it](bug-export-clip-variable-frame-rate.md).
- **Test:** `ExportCommandTest.shouldLastExactlyFromPointToPointBetweenFrames`.
- **Cost:** Not measured.
