# A restore revived revoked tickets and withdrawn clips

- **Found by:** A reading of the manual at a869f147.
- **Symptom:** After `match new` and a restore of an earlier backup, later revocations of match tickets and seats, and later withdrawals, were undone, although the retired directory beside it held them.
- **Cause:** Only what outlasts a match was carried.
- **Fix:** `restore` reads the retired directories of the same match, and leaves the difference in `later-restrictions`. The replica commits it before anything is served, as it does carried access. Refusing such a restore was rejected, because it breaks the documented procedure.
- **Failed attempt:** The first version knew a clip only by its name, and so withdrew another restore's clip of that name. It also brought back the video of a deleted upload. It read only its own replica's directories, and said that rotations need no repetition. The test of the fix found all four.
- **Open:** Only the restored replica holds the restrictions. If it crashes while it commits them, the others serve without the rest until it returns (`LaterRestrictionsTest`, expected to fail). Untried: append them to the restored log offline, or let that replica submit the restore's entry last. A second key rotation is not repeated either.
- **Cost:** A restore reads each retired log on its host once. Stream stops are not repeated, because they can be undone, so the state cannot show whether one is still due.
- **Test:** `MatchCommandTest.shouldRepeatTheRevocationsAndWithdrawalsThatFollowedTheBackup`.
