# A restore revives a rejected upload that the backup holds unfinished (open)

- **Found by:** The test of the repairs.
- **Symptom:** The upload is `receiving` again, with its stored pieces. Nothing is published.
- **Cause:** `RetiredDirectories` repeats a withdrawal only if the backup has the clip.
- **Fix:** Not attempted. To try: repeat such a rejection as a deletion.
- **Test:** None.
