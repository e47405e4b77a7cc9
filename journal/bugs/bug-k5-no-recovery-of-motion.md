# Scattered phones keep missing segments after all faults end

- **Found by:** The fault campaign.
- **Symptom:** The motion from 32 s was 0.983 in seed 296, 0.986 in 297 and 0.987 in 90817; the limit is 0.99. The channel was four fifths idle.

Misses were traced with the requests that each phone sent, who heard them, and the frames that followed.

| Cause | Fix |
|---|---|
| After misses, doubled redundancy closed the budget for feedback and members. Heads held most downloader slots. | A zone of small blocks gets a budget for members. Suppliers leave one slot, and a top-up may use half of the heads' reserve. |
| Few requests of a weak transmitter were heard. It sent about five per generation, and each answer was three or four frames in one burst. | On a roomy channel, retries follow within 30 ms of their timeout, half of the holders offer, and heads also answer requests for members. Each stall adds two frames and slows a member's rate. |
| A low margin removed the optional frames, which alone help a phone that nobody hears. | They keep 60 % on a roomy channel. |
| An unmeasured new head counted as infinitely fast, so the zone jumped to the top rendition and its margin fell to 0.01. | A cluster remembers its downlink rate. |
| A phone that lacked a manifest asked the edge 0.5 s before the deadline, and then waited for the heads' frames again. | It asks 1 s earlier, and reports at once after a late record. |
| A phone behind members took the lowest rendition from the edge at once, and then needed a slot for a whole group. It also asked members for that rendition, which none held. | Members get one step first, and an offered rendition precedes one of which nothing is held. |
| A top-up left out the symbols that windows were expected to replace. | A short one includes them. |

- **Result:** Motion from 32 s with exact ranks, one run each: 0.9993 in seed 296, 0.9944 to 0.9977 in 297 across four builds, and 1 in 90817. The fixes were measured in batches, not each alone.
  On seven seeds of a nine-block extract of 296, the mean rose from 0.984 to 0.996 in a build with most of them. Its 66 phones make one seed noisy: the worst had 0.987.
  The remaining misses are mostly phones whose requests nobody hears while no slot is free.
- **Campaign:** Of 63 unseen seeds from 960,001 with at most 330 phones, 62 recovered. None broke integrity, playout or durability, collapsed the tower or left idle load; one phone per cluster decoded real bytes.
  The other, 960305, had [another cause](bug-failed-load-ignored-after-start.md).
- **Failed attempts:** Heads that broadcast what a phone without a slot asks the edge for lowered the motion from 0.975 to 0.965 when a channel lost half of its capacity, and failed `RenditionSimulationTest`.
  Without doubled redundancy, the extract fell to 0.98. Counting more of the misses in the rate controller changed nothing measurable.
- **Test:** `EnvelopeTest` requires recovery on all six seeds. `RateControlTest.shouldOpenFeedbackInsteadOfDoublingRedundancyAfterMissesInSparseBlocks`,
  `FeedbackTest.shouldAskForRenditionThatMemberOffersWhileHoldingNone` and `MemberRelayTest.shouldSendMoreFramesAfterStalledRequests`.
- **Cost:** On three seeds of venue 297, the bitrate is 0.46, 0.39 and 0.38 Mbit/s instead of 0.54, 0.39 and 0.42 at `1b9a51d0`, and the whole run's motion 0.994 to 0.998 instead of 0.965 to 0.985.
  Seed 296 plays 0.59 instead of 0.73, in one run before the last fixes. No attempt was made to regain the bitrate.
