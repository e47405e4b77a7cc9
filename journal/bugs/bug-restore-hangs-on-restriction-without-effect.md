# A restore hung on a restriction without effect

- **Found by:** The test of the feeds' and restores' fixes.
- **Symptom:** If a repeated deletion had nothing to delete and the restored replica led, no replica ever served. After the loss of that replica's disk during its start, nothing said to restore again.
- **Cause:** The leader's answer without an entry waited for a read barrier, which waits for the restrictions.
- **Fix:** Carried commands skip that barrier; their effects cannot be undone, so a stale leader's answer holds too. `problem` names the remedy for a lost replica.
- **Test:** `LaterRestrictionsTest`.
