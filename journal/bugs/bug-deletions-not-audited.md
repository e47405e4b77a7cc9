# Operators' deletions were missing from the audit log

- **Found by:** The independent test a869-operator (`withheld-video-deletion-is-not-audited`), and the review of a869f147.
- **Symptom:** `spool discard` of a fan's camera left no entry, and the deletion of an upload without a clip had no target.
- **Cause:** Changes of recordings took a path without the note, and the target came from the clip.
- **Fix:** Both paths call `AuditNotes.addNote`, which records every command but a feed's own pieces and the registration of seats. `spool publish` first read as a deletion too, which the test of the fix found; it is `publish_withheld`.
- **Test:** `AccountTest.shouldAuditDeletionsWithTheirTargets`.
