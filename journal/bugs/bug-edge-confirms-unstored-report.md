# An edge confirmed reports before it stored them

- **Found by:** The promise check, and item 16 of the review of a869f147.
- **Symptom:** After four crashes of edges, the match report lacked 11.6 s of one camera.
- **Cause:** The reply to a status confirmed its report, which stayed in memory for up to a second. The counts and the ids that prevent a double count were also in two files, so a crash between them lost or doubled a repeated report.
- **Fix:** The edge sends a `PlaybackConfirmation` after the sync. Counts and ids are in one record. A confirmation in the next reply would need no packet, but no status could then prove within the 15 s timeout that a report was confirmed, and the edge would store every id.
- **Cost:** One message of 9 bytes for each status with a report. `simulate` has no edges' disks, confirms in the reply, and so does not carry it. Phones of a869f147 get no confirmation, and repeat few of their lost reports.
- **Test:** `LatePlaybackTest.shouldRepeatAReportOnlyIfItsEdgeCrashesBeforeStoringIt`, `AudienceStoreTest`.
