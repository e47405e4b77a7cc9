# A backup omitted the accepted video of an open fan feed

- **Found by:** An independent audit of the operator's tools.
- **Symptom:** The backup said `partial: false`. After its restore, the stream had 2 of 8 s, and `end_reason` named no loss.
- **Cause:** It held only the log and segment files. Accepted pieces wait in `gareplay-recordings` until they are transcoded.
- **Fix:** It holds the longest copy of each open feed's recordings, whose total size `match verify` checks. The restored origin saves them as after a lost host.
- **Test:** `FeedBackupTest`.
- **Cost:** With an approved feed open, a backup needs two replicas' directories or `--allow-partial`, because only a majority has each piece. Recordings have no checksum, here or on the origin.
