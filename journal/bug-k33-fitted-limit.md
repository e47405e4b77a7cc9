# `MatchDayTest`'s limit was fitted to its seed

**Found by** the independent review of changed tests: correct code exceeded its motion limit of 0.9 on two of nine other seeds.

**Cause.** One seed's motion share depends on which phones happen to serve as heads, and ranges from 0.49 to 0.91.

**Fix.** The test runs five consecutive seeds. The count of top-ups and the lower limit apply to each, and the unchanged upper limit to their mean.
Without the sample filter, every seed measured had at least 0.97.

**Test.** `MatchDayTest.sampleWithHeavyLoss_cannotTopUpEveryMember`.

**Cost.** Four more short simulations.
