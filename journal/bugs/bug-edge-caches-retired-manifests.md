# An edge cached manifests under a retired key

**Found by** the independent test of relaying. A returning phone recovered 3 of 40 segments while all servers were healthy.

**Cause.** A follower that had missed `rotate-key` answered a fetch first, and the edge kept the first answer.

**Fix.** The edge ignores a manifest, and its content, under an older key than its directory's.

**Test.** `StaleServerTest.shouldNotCacheManifestUnderRetiredKey`.

**Cost.** Not measured.
