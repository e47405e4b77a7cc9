# Outcomes that were due before any phone had a link

**Found by** campaign seed 514149: 638 missing outcomes, for segments 30 to 40. Seed 514283 had [another cause](../one-deadline-per-segment.md), and holds.

**Cause.** The seed cuts the tower links of the venue's only cluster from 0 to 10.03 s. Until then no phone has received one byte, so none knows the time, the stream or a
segment's number. The [promise](../../docs/promises.md#conditions) excludes that case, and no design can meet it. The checker did not exclude it, because only a cut of both links makes a phone `offline`.
The phones were right: their first outcome came 0.3 s after the links returned.

**Fix.** The checker treats the venue as not yet started while all its viewers are cut from the tower and none has ever given an outcome. The first link or outcome starts all of them.
The shares in the report still count those segments as skipped. Test: `HistoryCheckerTest.venueWithoutAnyTowerLinkSinceItsStartOwesOutcomesFromItsFirstLink`.

| Option | Result |
|---|---|
| Phones skip all earlier numbers once they learn the schedule | Still after the deadline, so the check still fails. A phone that was subscribed for an hour would give 18,000 skips. |
| Excuse each phone until its own first outcome | A phone that never starts would pass. |
| Excuse each cluster that has no link (c36e76cf) | Rejected in review: a cluster that hears its neighbours and gives no outcome would pass. |

**Cost.** A history does not show who hears whom. So a cluster that has no tower link from the start and hears no other is still reported, wrongly.
So is a venue whose edges are all down from the start until after the warm-up.
