# Returning phones wait over 30 s for saved segments (partly open)

- **Found by:** The fault campaign, and the stricter durability check.
- **Symptom:** When 33 of 40 phones returned after a minute at 30 % loss, 3,045 of 9,770 requests were late. In seed 90817, 912 were.
  A replay started after 36 s in `congested-edge-crash:basic`, and after 38 s in `overlapping-clips:basic`.

| Cause | Fix |
|---|---|
| A burst of loss took most of a short generation, so the unluckiest phone's repair cost as much as the first pass. | Heads interleave recovered generations with each other and with live video. While they are saturated, the tower completes a lean first pass, and live feedback waits for the next windows. |
| Phones took a channel full of replays for a roomy one, and named members, whose frames collided with the heads'. | They name none while heads are saturated. |
| The same phones kept the slots, with 30 % of an idle tower. | Long downloads take turns, and get the bandwidth that stripes leave. |
| A returned head had no video for its turns. | A backlog is supplied unless every head holds it. |
| One slow head could not carry a recovery, and a whole saved generation queued ahead of its live video. | Such a cluster gets another head, and saved video fills a downlink only 150 ms ahead. |
| A phone withheld a clip's first segments for as long as it predicted a stall. | It starts after 20 s, and the tower's estimate [recovers faster](bug-k8-starved-tower.md). |
| A long clip took the whole fetch window from a second clip, whose segments then counted as requested for recovery too. | Clips share the window, and recovery requests its own segments. |
| Suppliers held every optional slot, small requests went first, and a lone head never reported its wait. | Suppliers yield, requests age, and a lone head reports. |

- **Result:** The crowd needs 29.0 s; with approximate ranks, three seeds need 28.0 to 29.6 s. That margin is thin.
  When 23 of 100 phones returned, the last build that was tried needed 32 s instead of 37.
- **Open:** Shortly before the last changes, seed 90817 had 63 late requests of 9,732, at most 36 s, in two clusters of 8 and 11 phones with downlinks of 1 to 2.8 Mbit/s. Its rates do not prove that unavoidable.
  `overlapping-clips:basic` still fails: in its first 95 s, two former heads that crash twice get 4 segments after up to 47 s, beside a long clip and forgers. Before, 31 were late in the whole run.
  Limiting a repeat's yielding to 8 s changed nothing there, and the cause is untraced.
  Seeds 80283, 80367, 80918, 80938, 90465 and 90595 were not repeated.
- **Failed attempts:** Phones that broadcast their own downloads left 1,834 late requests in seed 90817, and three heads per small cluster 594.
  For the crowd, interleaving alone left 2,367, and the tower's turns and bandwidth then 1,615.
- **Test:** `RelayFaultTest.crowdThatReturnsAfterAMinute_recoversWithin30s` and `smallClusterWithSlowDownlinks_recoversWithin30sBesideLiveVideo`, whose scenarios failed before;
  `ReplayTest`, `DirectDownloadsTest`, `SendOrderTest`, `StalledRecoveryTest`, `SupplierSlotTest`. Expected to fail: `EnvelopeTest.sparseVenueHoldsAndRecovers`.
- **Cost:** The crowd's run takes 4.7 tower copies instead of 3.7. During a recovery, live video reaches the air up to 180 ms later, and its repair begins after 750 ms.
  A backlog above 25 s uses mobile data at once, and up to 6 MB of incomplete generations wait in memory. A replay can start and then stall.
