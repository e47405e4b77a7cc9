# The rate of requests grew with the crowd

- **Found by:** A review of the tests that had changed since 1b9a51d0.
- **Symptom:** Two fixes against [forged feedback](bug-k24-forged-control-frames.md) also acted on honest phones. The table has the requests per second of `ContentionBudget`s that hear each other
  with 10 to 30 % loss, each trying 67 a second, under a budget of 300:

  | Phones | 10 | 20 | 100 | 300 | 1,000 |
  |---|---|---|---|---|---|
  | 1b9a51d0 | 409 | 429 | 458 | 471 | 482 |
  | With the two fixes | 594 | 906 | 462 | 868 | 3,327 |
  | Now | 409 | 428 | 444 | 457 | 475 |

- **Cause:** Under loss, honest phones hear each other exceed the budget. Each such request earned every hearer a hundredth of one, so over 100 phones per block earned more than they spent.
  In a small crowd, phones took each other for flooding senders, stopped counting each other, and then did flood.
- **Fix:** The share of the excess is undone. A phone that has room only because it disregards flooding senders sends five requests a second, which its neighbours keep counting.
- **Open, without a fix:** A sender under changing addresses again silences its neighbours. It can send exactly the frames of N honest phones, for any N. If a phone that hears them keeps a rate r,
  so does each phone of that honest crowd, which then sends N times r. Under a budget B, r is thus at most B/N. For a phone without a tower link B is 15 a second, and in the test it needs repair for each segment.
  Both hold only if N is bounded by something trusted. Frames are not authenticated, and the venue map has no seat counts. The bound on the crowd was kept, because it protects every venue without an attacker.
- **Test:** `ContentionBudgetTest.shouldNotGrowWithCrowdOnLossyChannel`, which failed before. `LadderTest.shouldNotReportWhileNeighboursUseUpBudget` demands silence again, at the rate of 1b9a51d0's test.
  Its neighbours are 40 instead of 2, because two senders at that rate are flooding.
  Expected to fail: `ForgedFrameTest.shouldRepairPhoneWithoutTowerLinkBesideRequestsUnderChangingAddresses` and `ContentionBudgetTest.shouldNotLetOneSenderUnderChangingAddressesSilenceOthers`.
