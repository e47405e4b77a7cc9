# The dashboard said "Idle" while no fan had video

Found by the independent test of the pages, in Chromium on the demo.
With the tower cut, the badge went from Down to Degraded, and after five minutes to Idle; `status` exited with 0.

**Cause.** Once their sessions expire, only the sector's peak shows that phones are missing. That was a warning, and the peak expired too.

**Fix.** Lost phones are an outage, and the peak stands still while they are lost. Each edge tracks the whole sector's count, so one
edge's restart forgets nothing, and a fail-back is no loss. Fewer than 20 phones count if their sessions timed out.
In the demo with 24 phones, the badge stayed Down for all 370 s that it was watched after the cut.

**Tests.** `StatusWindowTest.keepsLostPhonesUntilTheyReturn`, `DashboardHealthTest.reportsASectorThatLostItsPhones`.

**Cost.** A crowd that leaves within five minutes keeps the outage until the next match.

**Open.** Edges store nothing, so if all of a sector's edges restart during the outage, the sector looks empty. The origin would have to
keep the peak; that was not attempted. `DashboardHealthTest.reportsLostPhonesAfterTheSectorsOnlyEdgeRestarts` is expected to fail.
