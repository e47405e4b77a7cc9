# An upload that "was not shared" was published

**Found by** the independent test of the pages, through a proxy that dropped the connection while the origin transcoded.

**Cause.** The page took every error for a refusal. A 502, and a 503 without `Retry-After`, leave the outcome open. "Last 10 seconds" and the editor's pin made the same mistake.

**Fix.** All three now say that the outcome is not known. The upload has no name until the origin answers, so the page cannot ask for the decision.

**Tests.** `DialogPageTest.reportsResultAfterReloadDuringUpload` and `ReplayPageTest.replaysLastSecondsEvenIfOriginRefusesCut` failed before. **Cost.** None.
