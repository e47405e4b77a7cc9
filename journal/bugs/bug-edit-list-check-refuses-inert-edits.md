# The check of edit lists refuses edits without effect (open)

- **Found by:** The test of the repairs.
- **Symptom:** A synthetic file whose video ends with an empty edit of duration 0, or whose only edit has the rate 0, is refused. a869f147 publishes it rightly. No device is known to write either.
- **Cause:** `EditListCheck` keeps edits of duration 0, and refuses every rate but 1.
- **Fix:** Not attempted. To try: ignore such edits, and take a single edit's rate 0 for 1.
- **Test:** None.
