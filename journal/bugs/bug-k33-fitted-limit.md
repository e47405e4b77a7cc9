# `MatchDayTest`'s limit was fitted to its seed

**Found by** the independent review of changed tests: correct code exceeded its motion limit of 0.9 on two of nine other seeds.

**Cause.** One seed's motion share depends on which phones happen to serve as heads, and ranges from 0.49 to 0.91.

**Fix.** The test runs ten consecutive seeds. The count of top-ups and the lower limit apply to each. Their mean must be at most 0.87, a limit that comes from twenty other seeds:
they have a mean of 0.74 and a standard deviation of 0.145, and five of them exceed the old limit.

**Failed attempts.** Bounding the mean of five at 0.9 was rejected by the independent review as less strict. Bounding the running mean still applied the limit to seed 1 alone.

**Test.** `MatchDayTest.sampleWithHeavyLoss_cannotTopUpEveryMember`.

**Cost.** Nine more short simulations.
