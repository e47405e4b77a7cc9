# A stale edge confirmed a withdrawn clip

- **Found by:** The independent test a869-phones.
- **Symptom:** A phone that slept through a withdrawal listed and served the clip for good, if its edge was cut from the origin when it woke.
- **Cause:** Any entry from an edge counted as the current one while a lookup was pending.
- **Fix:** The answer to a lookup carries the edge's newest sequence, and counts only if all later entries are among the 64 that the phone synchronises. The stale flag was no alternative: it is up to 10 s old, and says nothing about an edge that is catching up.
- **Cost:** A message of 9 bytes per answer. New phones need new edges for lookups.
- **Test:** `CatalogueGapTest.shouldNotConfirmClipByTheAnswerOfAnEdgeThatMissedTheWithdrawal`.
