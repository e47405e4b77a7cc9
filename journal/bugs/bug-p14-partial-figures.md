# "100 % of all viewers" counted 5 of 24

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** A resumed camera's viewers have no recent outcomes, and were left out silently.

**Fix.** The page marks such figures as partial, and the badge is Connecting while they omit most viewers.

**Test.** `DashboardHealthTest.marksFiguresAsPartialUntilAResumedCamerasViewersReport`. The cost was not measured.
