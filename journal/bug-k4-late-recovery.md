# Returning phones wait over 30 s for saved segments (partly open)

- **Found by:** The fault campaign, and the stricter durability check.
- **Cause:** Suppliers could hold every optional slot. Small requests always went first. A lone head never reported that it was waiting. The tower helped only below the rate of playback, and then with the segments that heads had already queued.
- **Fix:** Suppliers yield to recovery, requests age, a lone head reports, and the tower serves a long backlog from its end. `rejoin.json` and seed 810137 now hold.
- **Open:** When 23 phones return after a minute at 30 % loss, 2,394 of 6,541 requests are late; the channel is full, and direct downloads are at their budget. Seed 90817 is still late, and so is a replay in `congested-edge-crash:basic`. The other known seeds were not repeated.
- **Failed attempts:** Using the tower after 10 s within the same window left 9 of 11 late requests in `rejoin.json`. For the 23 phones, a wider window left 1,910 late, and no member relays 1,405, in one run each; both cost live segments. A longer lifetime for the stripes of a replay did not help.
- **Test:** `StalledRecoveryTest.shouldAskTowerForEndOfLongBacklogAtOnce`, `SupplierSlotTest`, `ScenarioTargetTest.rejoin`. Expected to fail: `RelayFaultTest.crowdThatReturnsAfterAMinute_recoversWithin30s`.
- **Cost:** A backlog above 25 s uses the tower at once. In seed 810137, live video fell from 0.77 to 0.51 Mbit/s.
