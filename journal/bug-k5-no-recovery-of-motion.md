# Scattered phones keep missing segments after all faults end (open)

- **Found by:** The fault campaign.
- **Symptom:** The motion from 32 s was 0.983 in seed 296, 0.986 in 297 and 0.987 in 90817; the limit is 0.99.
- **Cause:** After misses, the planner doubled the redundancy, to 15 to 24 frames per symbol. That closed the budget for feedback and members, although the missing phones heard no head at all.
  Heads held most downloader slots, so most top-ups were refused, and one lost segment cost the rest of its group of pictures.
- **Fix:** A zone of small blocks answers misses with a budget for members instead of more frames.
  Suppliers leave one slot, and where fewer than three downloads run, a top-up may use half of the heads' reserve.
- **Open:** That is not enough. These figures, and the cost, include the broadcasts that were removed afterwards; the final code was not measured. Seed 296 gave 0.997 in two builds, and 0.983 in a third that also had other fixes. Seed 297 gave 0.991, and with approximate ranks or another random seed
  0.987 and 0.995 from 26 s; a third of its misses are three phones in blocks of three.
  Seed 90817 gave 0.988 to 0.997 across the last builds. Seeds 80142, 90382, 700038, 700101 and 700102 were not repeated.
- **Failed attempts:** Heads that broadcast what a phone without a slot asks the edge for lowered the motion from 0.975 to 0.965 when a channel lost half of its capacity, and failed `RenditionSimulationTest`.
  On a nine-block extract of seed 296 and on seed 297, each of these alone stayed within the spread between seeds: a larger budget, retries without backoff, more and slower frames after a stall, and no faster rate after misses.
- **Test:** `EnvelopeTest` requires recovery on four of its six seeds. `RateControlTest.shouldOpenFeedbackInsteadOfDoublingRedundancyAfterMissesInSparseBlocks`.
  Expected to fail: `EnvelopeTest.sparseVenueHoldsAndRecovers`.
- **Cost:** Seed 297 plays 0.49 Mbit/s instead of 0.59, and seed 296 0.53 to 0.73 instead of 0.73. Its false takeovers rose from 25 to 88 and 111; that was not traced to one fix.
