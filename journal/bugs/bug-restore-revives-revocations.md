# A restore revived revoked tickets and withdrawn clips

- **Found by:** A reading of the manual at a869f147.
- **Symptom:** After `match new` and a restore of an earlier backup, later revocations of match tickets and seats, and later withdrawals, were undone, although the retired directory beside it held them.
- **Cause:** Only what outlasts a match was carried.
- **Fix:** `restore` reads the retired directories of the same match, and leaves the difference in `later-restrictions`. The replica commits it before anything is served, as it does carried access. Refusing such a restore was rejected, because it breaks the documented procedure.
- **Failed attempt:** The first version knew a clip only by its name, and so withdrew another restore's clip of that name. It also brought back the video of a deleted upload. It read only its own replica's directories, and said that rotations need no repetition. The test of the fix found all four. Another found that an upload without a clip in the backup came back; it is known by its start.
- **Crash during the start:** Only the restored replica holds the restrictions, so after its crash the others served without them. Its status now defers the restore's entry, for which all replicas wait, until the log has them (`LaterRestrictionsTest`). A crash in that interval makes the others wait for it.
- **Open:** Of the key rotations after a backup, only the retirement of `signing.key` is repeated. The command says so.
- **Cost:** A restore reads each retired log on its host once. Stream stops are not repeated, because they can be undone, so the state cannot show whether one is still due.
- **Test:** `MatchCommandTest.shouldRepeatTheRevocationsAndWithdrawalsThatFollowedTheBackup`.
