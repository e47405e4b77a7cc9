# Outcomes that were due before any phone had a link

**Found by** campaign seed 514149: 638 missing outcomes, for segments 30 to 40. Seed 514283 had [another cause](../one-deadline-per-segment.md), and holds.

**Cause.** The seed cuts the tower links of the venue's only cluster from 0 to 10.03 s. Until then no phone has received one byte, so none knows the time, the stream or a
segment's number. The [promise](../../docs/promises.md#conditions) excludes that case, and no design can meet it. The checker did not exclude it, because only a cut of both links makes a phone `offline`.
The phones were right: their first outcome came 0.3 s after the links returned.

**Fix.** The checker treats a cluster as not yet started while all its viewers are cut from the tower and none has ever given an outcome. The first link or outcome starts the whole cluster.
The shares in the report still count those segments as skipped. Test: `HistoryCheckerTest.clusterWithoutAnyTowerLinkSinceItsStartOwesOutcomesFromItsFirstLink`.

| Option | Result |
|---|---|
| Phones skip all earlier numbers once they learn the schedule | Still after the deadline, so the check still fails. A phone that was subscribed for an hour would give 18,000 skips. |
| Excuse each phone until its own first outcome | A phone that never starts would pass. |
| Excuse only if the whole venue has no link | Fails in the same way for a cluster that hears no other. |

**Cost.** A history does not show who hears whom. If a whole cluster without tower links hears its neighbours and yet gives no outcome, only the shares show it.
A venue whose edges are all down from the start until after the warm-up is still reported.
