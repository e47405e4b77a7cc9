# Forged control frames lower the quality (partly open)

- **Found by:** The threat model and the promise check.
- **Fix:** A head that begins to withhold half of its video is now [replaced](bug-three-walking-heads-stall-cluster.md).
  One that does so from its appointment looks like a weak radio, so any head that stays below 65 % of the best is handed over, at most twice a minute per cluster
  (`AudienceTest.shouldReplaceHeadThatAlwaysWithholdsHalf`, which failed before).
- **Forged feedback:** Three of 20 phones cut `full_share` to 0.57. They claimed a gain from every slower rate, which led from 36 to 9 Mbit/s; they reported misses; and they named members, whose frames collided with the heads'.
  The edge now disregards a minority's delivery if the claimed gain fails to appear, and its misses if it never asked for the video. Members ignore a sender that claims more than a generation has. Five seeds now play in full.
- **The request budget:** Two alternating senders silenced all neighbours. A sender that keeps exceeding the budget only slows them.
- **Open, changing addresses:** They look like a crowd that has spent the budget, and a phone without a tower link then skips. A share of the excess for each phone fixed that,
  but [let requests grow with the crowd](bug-request-rate-grows-with-crowd.md), and was undone.
- **Open, without a fix:** An imitator runs the honest protocol and discards frames at random. Every edge and neighbour then sees what it would see of a weak phone, so any rule treats both alike, and weak ones need the lower rendition.
  One phone alone is disregarded, and each imitator needs a ticket.
- **Frames under a head's address** have [their own file](bug-forged-frames-keep-lost-head.md). Equal errors under forged addresses still need the edge's checksums.
- **Failed attempts:** Ignoring senders of over 30 requests per second missed the forgers, of which members hear about 20; honest phones in sparse venues send as many.
- **Test:** `RelayFaultTest.forgedFeedback_keepsTheRendition`, which failed before; `DeliveryLedgerTest`, `ContentionBudgetTest`, `MemberRelayTest`.
  Expected to fail: `RateControlTest.shouldKeepRenditionBesidePhonesThatImitateWeakOnes`, three tests in `ForgedFrameTest`, and one in `ContentionBudgetTest`.
- **Cost:** An honest phone whose channel worsens just as the rate falls can be left out of the quantiles for 30 s.
