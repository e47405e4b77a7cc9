# An export ran beyond its out point

- **Found by:** The independent follow-up of leads.
- **Symptom:** A 4,000 ms clip lasted 4,020 ms.
- **Cause:** Stream copy keeps the last frame whole.
- **Fix:** The `setts` filter shortens the frames that span either point, in both tracks at the end.
- **Test:** `ExportCommandTest.shouldLastExactlyFromPointToPointBetweenFrames`.
- **Cost:** Not measured.
