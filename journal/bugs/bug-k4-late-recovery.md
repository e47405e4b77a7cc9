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
| Beside a clip, recovery had one segment of the window. A neighbour's request for the clip suppressed its renewal, and it waited as long as uploads in an overloaded queue. | It keeps 6 s, interleaved with the clips' segments, and ages three times as fast when overdue. |
| Recovery displaced the optional frames, and repair of live video then took 11 % of the channel. | The tower supplies a tenth more live frames, and half of them span windows. Downloads take turns per 1 MB. |
| After misses, further copies of live video took up to half of a slow downlink. | One copy while a crowd waits. |
| Slots follow phone counts, so three small blocks shared 4.5 in seed 90817. One had a single head of 1.15 Mbit/s for 71 Mbit. | A slow recovery raises its block's weight. Further heads use the edge's free slots, and a measured faster phone takes over. |
| Saved video filled the booked downlink, and records are not booked. The queue grew to 900 ms, and live video was late. | Behind a queue of 150 ms, saved video books 1.3 times its size. |
| A cluster could lose the one head that had a slot. It then reported no limit, and got the top rendition. | Surplus heads without a slot go first, and the last known rate stays. |
| The last slot served one recovering phone at a time, and heads spent their own downlinks on direct downloads. | A further head takes that slot, and a slow block's heads download only stripes, for up to 30 s. |
| Further heads came 3 s late, when phones first asked the tower. | The requested backlog starts them at once. |
| A returning head's measured rate had doubled throughout its pause, to 65 Mbit/s. Saved video queued 3 s in its downlink, and it was replaced. | Pauses do not count. |
| A phone that heads did not reach got one generation per request, and none while a member relayed live video. | Members send about 120 saved symbols per request, on a roomy channel also beside live video. |

- **Result:** The slowest request, one run each:

  | Scenario | Before | After |
  |---|---|---|
  | 33 of 40 phones return after a minute | 29.1 s | 27.3 s; 27.4 s in an earlier build |
  | `overlapping-clips:basic` | 32.4 s of connected time | 20.4 s |
  | 8 phones at 1.2 Mbit/s with three slots | Over 33 s | 26.6 to 27.7 s on seeds 1 to 3 |
  | Three clusters of seed 90817, three seeds | 34.3, 29.3 and 25.6 s | 25.6, 29.3 and 22.9 s |
  | Seed 90817 | 32.4 s | 19.4 s; 24.0 to 28.8 s in four earlier builds |

  The crowd's channel is full: of 2,200 frames a second, live video needs about 770, and the backlog is 21,300 symbols at 68 % delivery. The radio alone thus needs 22 s.
  The 8 phones need 77 Mbit of backlog, and 12 of live video and 5 of records within 30 s. Their three downlinks carry 108, so no design meets the limit with two slots, or below about 1.05 Mbit/s.
- **Open:** A cluster of 30 with phones beyond its heads' reach and four slots needs 17 to 29.6 s on seven seeds; an earlier build needed 34 s on one. Its motion from 32 s is 0.977 to 1, and 1 on two seeds without a recovery.
  Small live top-ups find no slot. Letting them ignore waiting recoveries changed the motion from 0.976, 0.991 and 0.980 to 0.978, 0.979 and 0.986, and slowed the recovery. Expected to fail: `RelayFaultTest.recoveryBeyondTheHeadsReach_keepsLiveVideo`.
  Seed 970011 holds with [borrowed slots](../recovery-under-load.md#borrowed-downloader-slots); 970006 needs 25 to 33 s, and 510678 more than its run lasts. Seeds 80283, 80367, 80918, 80938, 90465 and 90595 were not repeated.
- **Failed attempts:** Phones that broadcast their own downloads left 1,834 late requests in seed 90817, and three heads per small cluster 594.
  For the crowd, interleaving alone left 2,367, and the tower's turns and bandwidth then 1,615.
  A leaner first pass, a larger share of the tower, twice the deferred bytes, and no download of the backlog's end each left the crowd at 26 to 30 s.
- **Test:** `RelayFaultTest.crowdThatReturnsAfterAMinute_recoversWithin30s` and `smallClusterWithSlowDownlinks_recoversWithin30sBesideLiveVideo`, whose scenarios failed before;
  `ReplayTest`, `DirectDownloadsTest`, `SendOrderTest`, `StalledRecoveryTest`, `SupplierSlotTest`, `ReplayQueueTest`, `MemberRelayTest`,
  `EnvelopeTest.sparseVenueRecoversInTime` and `RelayFaultTest.slowHeadBesideFasterMembers_handsOverForTheirRecovery`. `slowDownlinksWithThreeSlots_recoverWithin30s` failed before; `DownlinkMeterTest`.
- **Cost:** The crowd's run takes 4.4 tower copies instead of 3.7. During a recovery, live video reaches the air up to 180 ms later, and its repair begins after 750 ms.
  A backlog above 25 s uses mobile data at once, and up to 6 MB of incomplete generations wait in memory. A replay can start and then stall. While heads hold the last slot, their edge gives no live top-ups.
