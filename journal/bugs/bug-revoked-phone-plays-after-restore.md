# A restore released content keys a second time

**Found by** the independent reproduction of leads. A phone that was revoked after a restore still played 80 s later.

**Cause.** All keys derived from one secret in the log, and phones held later epochs than the backup.

**Fix.** The new incarnation of [each restore](bug-restore-reuses-segment-numbers.md) has a new secret. The manifest of earlier video carries its original key under the new one, so a grant stays one key after any number of restores.

**Test.** `IncarnationTest`.

**Cost.** Such manifests have 16 more bytes. Apps of 1b9a51d0 cannot decrypt video from before a restore.
