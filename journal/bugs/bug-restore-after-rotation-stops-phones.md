# A restore from before a key rotation stopped all phones

**Found by** the independent test of relaying. Running phones and their new neighbours played nothing.

**Cause.** Phones kept and spread the lost rotation, which revoked the key that the restored origin used.

**Fix.** The new incarnation of [each restore](bug-restore-reuses-segment-numbers.md) voids that rotation. The origin signs the rotations in the backup again.

**Test.** `RestoredMatchTest` and `IncarnationTest`.

**Cost.** Not measured.
