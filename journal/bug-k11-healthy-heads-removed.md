# Healthy heads are removed (open)

- **Found by:** The match-day scenario's report.
- **Fix:** Only the removals on a [starved tower](bug-k8-starved-tower.md).
- **Open:** 48 small seeds had 182 false takeovers before and 171 after. In seed 810225, heads are dropped and appointed again every few seconds, probably because their reported placement alternates. Match day and real-time edge restarts were not repeated.
- **Failed attempt:** Requiring eight unheard symbols before a head counts as withholding let a real withholder stay beyond 2 s.
- **Test:** Expected to fail: `RelayFaultTest.smallVenue_keepsItsHealthyHeads`.
