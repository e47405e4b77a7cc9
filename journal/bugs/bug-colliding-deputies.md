# Seated phones skipped segments while deputies collided

- **Found by:** 160 simulations of the brief's venue. In one, three heads and a replacement lost their receivers, and six healthy phones skipped a segment.
- **Cause:** Standbys that missed each other's announcements took over the same lease, and all stayed for a second. Their frames overfilled the turn: a frame reached 33 phones instead of 70.
  A head without a receiver senses no carrier, and still drained its queue in its successor's turn.
- **Fix:** Once one deputy holds the lease, the others are dismissed as soon as they have been heard again. A dismissed phone that receives nothing discards its queue.
- **Failed attempts:** Less recoding by deputies, no stripes for heads without a receiver, and no takeover by them changed nothing. Dismissing a surplus deputy unheard hid the loss of its transmitter for 4.8 s in one run;
  that run holds now, but no unit test isolates it.
- **Result:** In 12 runs in which three heads lose their receivers twice, those with a skip on a healthy phone fell from 4 to 1, and those with key-only segments from 6 to 2.
- **Later:** The remaining skips had [another cause](bug-lost-receivers-flood-heads.md).
- **Test:** `ReplacementSupplyTest.shouldDismissSurplusDeputiesOnceOneOfThemHoldsTheLease` and `shouldDiscardQueueOfDismissedHeadWithoutReceiver`; both failed before.
- **Cost:** None measured.
