# `MatchDayTest`'s limit was fitted to its seed

**Found by** the independent review of changed tests: correct code exceeded its motion limit of 0.9 on two of nine other seeds.

**Cause.** One seed's motion share depends on which phones happen to serve as heads, and ranges from 0.49 to 0.91.

**Fix, in part.** The test runs five consecutive seeds. The count of top-ups and the lower limit apply to each, and the upper limit to the running mean.
It therefore still applies to seed 1 alone, and a correct change of the protocol may exceed it.

**Failed attempt.** Bounding only the mean of all five was rejected by the independent review as less strict.

**Test.** `MatchDayTest.sampleWithHeavyLoss_cannotTopUpEveryMember`.

**Cost.** Four more short simulations.
