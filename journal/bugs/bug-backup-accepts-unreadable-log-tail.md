# A log with an unreadable end was merged as whole

- **Found by:** The independent review of the storage fixes.
- **Symptom:** A verified backup had 26 of 31 segments. The merging of logs had introduced this.
- **Cause:** Unreadable pages after the last valid entry were treated as if they held nothing.
- **Fix:** Such a log does not count towards a backup's majority. If a second replica lost data too, no log of the same
  term can be elected.
- **Test:** `DamagedLogTest.shouldAssumeCommitsInTheUnreadableEndOfALog`.
- **Cost:** Two such logs need a backup with `--allow-partial`, even if the third was current.
