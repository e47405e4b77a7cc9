# `plan` trusted its samples, and took a nameless total for a seat

**Found by** the comparison of samples with every seat ([venue planner](venue-planner.md#weighted-samples)): a sample gave 0.84 to 1.5 times the true bitrate.

**Cause.** A sample has too few members to load the channel and the tower as the crowd does. Its bitrate was compared with the target as if it were exact.
A row of totals was recognised only if it formed a stand of its own.

**Fix.** A sample with under half of the seats must reach 1.5 times the target. If none does but one may meet it, the summary says that the sample cannot decide,
prints the range, and writes the widest such channel. An isolated row whose coordinates are the sums or means of other rows is refused.

**Still open: the bias itself.** Three blocks on a tower of 10 Mbit/s give 3.23 Mbit/s with 10 phones each, and 2.71 with 100. The venue planner's journal lists four
earlier attempts. Letting dropped top-ups load the tower is untried. The range of 0.84 to 1.5 was measured on 1b9a51d0's protocol.

**Test.** `PlanCommandTest.smallSampleNearTheTarget_decidesNothing`, which failed before, and its bad inputs. `MatchDayTest.sampleOnASmallTower_hasTheBitrateOfEverySeat` is expected to fail.

**Cost.** A very large ground may get a wider channel than it needs, or exit code 1, until it is planned with a longer time limit.
