# No spelling of an SRT passphrase with `+` worked

- **Found by:** The independent audit of clients.
- **Symptom:** A listener refused the right passphrase if it had `+`, `%2B` or `%2F`, and logged nothing.
- **Cause:** ffmpeg 5.1 turns `+` in the query into a space, and decodes nothing else.
- **Fix:** `publish` decodes the value and passes it as an option. A listener warns about a refused sender.
- **Rejected:** A literal `+`. A sender that has the same URL, such as OBS, reads it as a space, and would no longer connect.
- **Test:** `LiveSourceTest.acceptsASenderWithThePercentDecodedPassphrase`.
- **Cost:** A passphrase whose `%41` both sides took literally needs `%2541`.
