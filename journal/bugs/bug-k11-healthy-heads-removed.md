# Healthy heads were removed

- **Found by:** The match-day scenario's report.
- **Symptom:** In seed 810225, heads were dropped and appointed again every few seconds. In 813067, four of five were dropped after a change of the radio's settings.
- **Cause:** A phone without signal strengths took any head that it heard for one within 19 m, so hearing a block 50 m away made it *displaced*. With signal strengths, shadowing did the same.
  Separately, a new plan has no phone counts for up to 3 s, and edges took that for an empty sector.
- **Fix:** A phone is displaced only if the distant block is measured within 6 dB of its own heads. The standbys' reports find the other walkers. `DownloaderShares` ignores an empty census.
  The removals on a [starved tower](bug-k8-starved-tower.md) were fixed earlier.
- **Failed attempt:** Requiring eight unheard symbols before a head counts as withholding let a real withholder stay beyond 2 s.
- **Test:** `RelayFaultTest.smallVenue_keepsItsHealthyHeads` and `DownloaderSharesTest.shouldKeepSharesWhileANewPlanHasNoCounts`; both failed before.
- **Limit:** These fixes alone took `false_takeovers` on 324 small seeds only from 609 to 605. Half of that count is surplus deputies that are dismissed, and an eighth is heads that are dropped without a successor.
  About a sixth is healthy heads that are taken for faulty. See also [returning edges](bug-returning-edge-dismisses-heads.md) and [the final count](bug-k2-late-failovers.md). Real-time edge restarts were not repeated.
- **Later, on a starved tower:** A head counted as blocked beside a peer without a queue, which had only been sent less: 7 heads in six seeds. A lag of under 3 s now needs a [probe](bug-all-heads-slow-stall-cluster.md).
  None was removed in four seeds, two of which had failed. `RelayFaultTest.starvedTower_keepsKeyLayersAndHeads` covers it.
- **Later, after an edge's outage:** Missing reports made a former head look lost, and a deputy was appointed. `LostSubstituteTest.shouldAppointNoDeputyForFormerHeadIfAllReportsStopAfterItsHandover` failed before.
