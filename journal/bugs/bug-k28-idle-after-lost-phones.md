# The dashboard said "Idle" while no fan had video

Found by the independent test of the pages, in Chromium on the demo.
With the tower cut, the badge went from Down to Degraded, and after five minutes to Idle; `status` exited with 0.

**Cause.** Once their sessions expire, only the sector's peak shows that phones are missing. That was a warning, and the peak expired too.

**Fix.** Lost phones are an outage, and the peak stands still while they are lost. Each edge tracks the whole sector's count, so one
edge's restart forgets nothing, and a fail-back is no loss. Fewer than 20 phones count if their sessions timed out.
In the demo with 24 phones, the badge stayed Down for all 370 s that it was watched after the cut.

**Tests.** `StatusWindowTest.keepsLostPhonesUntilTheyReturn`, `DashboardHealthTest.reportsASectorThatLostItsPhones`.

**Cost.** A crowd that leaves within five minutes keeps the outage until the next match.

**Restarted edges.** The independent test of that fix restarted all of a sector's edges during the outage, and the sector looked empty. Each edge now sends
the peak to every replica once a second, and a new edge asks for it for 3 s before it sends its own. `SectorPeakTest` runs that exchange with real replicas in virtual time.
It replaces a test whose scripted edge could not take part in it. The cost is one message of 38 bytes per second, edge and replica.
One value per sector was not enough: with under 20 phones, the idle edge overwrote the other one's count of silent phones.

**Smaller losses.** A phone that was cut off and one that left without closing its connection send the same: nothing. No rule can tell them apart, so a threshold decides.

**All servers restart.** The replicas kept the peak only in memory, so a power cut ended the report. The leader now writes changed peaks to the log, at most once in 5 s,
and followers forward an edge's report to it. `SectorPeakTest.shouldKeepLostPhonesIfAllServersRestart` failed without that.
The cost is up to 720 log entries an hour while the audience changes, with 36 bytes per changed edge. Entries without peaks keep their bytes.
