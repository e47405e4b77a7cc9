# A second directory made `match backup` refuse a whole one

**Found by** a lead of the independent test of the origin: a cleanly stopped directory passed alone, but not beside one that had not caught up.

**Cause.** With any damaged or untrusted log, only a majority counted as proof, and no longer a seal.

**Fix.** An intact sealed log counts unless another directory shows a later commit, as it does among intact logs.

**Test.** `BackupTest.shouldAcceptASealedDirectoryBesideOneThatProvesNothing` failed before. **Cost.** None.
