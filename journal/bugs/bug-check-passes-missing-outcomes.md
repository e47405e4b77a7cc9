# `check` still passed two histories without outcomes

**Found by** the independent test of the emulator's fixes.

**Cause.** A pause ended an isolated phone's obligation for good, and the rule for a run that plays nothing counted only published segments.

**Fix.** The obligation resumes with the phone. A run without faults that publishes nothing breaks playout.

**Test.** `HistoryCheckerTest.phoneWithoutLinksOwesItsSkipsAgainAfterAPause` and `runWithoutFaultsThatPublishesNothingBreaksPlayout`.

**Cost.** None in the product.
