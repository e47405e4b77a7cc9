# Forged control frames lower the quality (partly open)

- **Found by:** The threat model and the promise check.
- **Fix:** A head that begins to withhold half of its video is now [replaced](bug-three-walking-heads-stall-cluster.md).
  One that does so from its appointment looks like a weak radio, so any head that stays below 65 % of the best is handed over, at most twice a minute per cluster
  (`AudienceTest.shouldReplaceHeadThatAlwaysWithholdsHalf`, which failed before).
- **Forged feedback:** Three of 20 phones cut `full_share` to 0.57. They claimed a gain from every slower rate, which led from 36 to 9 Mbit/s; they reported misses; and they named members, whose frames collided with the heads'.
  The edge now disregards a minority's delivery if the claimed gain fails to appear, and its misses if it never asked for the video. Members ignore a sender that claims more than a generation has. Five seeds now play in full.
- **The request budget:** Two alternating senders silenced all neighbours. A sender that keeps exceeding the budget is no longer counted.
- **Open:** These rules catch only contradictions. Phones that imitate weak ones in every report and request cannot be told from weak ones, for which the rendition must fall.
  Frames carry no authentication, so changing addresses evade both rules on the radio, and a forged address can make members ignore its owner. Equal errors under forged addresses still need the edge's checksums; no fix for those was attempted.
- **Failed attempts:** Ignoring senders of over 30 requests per second missed the forgers, of which members hear about 20; honest phones in sparse venues send as many.
- **Test:** `RelayFaultTest.forgedFeedback_keepsTheRendition`, which failed before; `DeliveryLedgerTest`, `ContentionBudgetTest`, `MemberRelayTest`.
  `LadderTest.shouldNotReportWhileNeighboursUseUpBudget` spent the budget with two senders, which is this attack; it now uses 40 at the same total rate.
  Expected to fail: `ContentionBudgetTest.shouldNotLetOneSenderUnderChangingAddressesSilenceOthers`.
- **Cost:** An honest phone whose channel worsens just as the rate falls can be left out of the quantiles for 30 s.
