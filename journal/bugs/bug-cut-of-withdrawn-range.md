# A cut of a withdrawn range failed with a generated clip name

**Found by** a lead: "Cut last 10 s" on an ended camera, after a withdrawal, said `clip "live-50-99" was withdrawn`.

**Cause.** A cut without a name is named after its range, and a withdrawn clip keeps its name. The same clash refused a fan's cut that the manual allows: one of a range that two published replays show together.

**Fix.** A fan's new clip takes a free name. The operator's cut is still refused, but the error names the cause and the two ways to publish the range again. Equal ranges are documented to yield the same clip, and a new one would let a client's retry undo a withdrawal.

**Tests.** `ReplayEditingTest.shouldExplainWhyARepeatedCutOfAWithdrawnRangeIsRefused` and `shouldLetAFanCutAWithdrawnRangeThatPublishedReplaysShow` failed before. **Cost.** None.
