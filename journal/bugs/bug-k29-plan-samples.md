# `plan` trusted its samples, and took a nameless total for a seat

**Found by** the comparison of samples with every seat ([venue planner](../venue-planner.md#weighted-samples)): a sample gave 0.84 to 1.5 times the true bitrate.

**Cause.** A sample has too few members to load the channel and the tower as the crowd does. Its bitrate was compared with the target as if it were exact.
A row of totals was recognised only if it formed a stand of its own.

**Fix.** A sample with under half of the seats must reach 1.5 times the target. If none does but one may meet it, the summary says that the sample cannot decide,
prints the range, and writes the widest such channel. An isolated row whose coordinates are the sums or means of other rows is refused.

**The bias itself** came from the time of scoring. On a tower of 10 Mbit/s, three blocks of 100 phones fall to 1 Mbit/s after their start, and need until second 14 to recover.
A sample of 10 phones each has no such dip, and scoring began at second 10. It now begins at 14, and the heads crash 4 s later too. Mean Mbit/s at 20 MHz:

| Ground | Scored seconds | Seeds | Sample | Every seat |
|---|---|---|---|---|
| Three blocks, 10 Mbit/s | 10 to 16 | 1 to 8 | 2.99 | 2.56 |
| The same | 14 to 20 | 11 to 18 | 3.00 | 2.97 |
| 600 seats and a balcony of 200, 100 Mbit/s | 10 to 26 | 1 to 6 | 3.90 | 3.88 |

Single seeds of the first ground still give 2.3 to 3.3, with a sample and with every seat. So the margin of 1.5 stays. Larger grounds were not compared again.

**Failed attempts.** Loading the tower with the messages of the unsampled members made the sample too low: 2.04 against 2.77 with top-ups, and 2.28 against 2.97 with control messages alone.
The venue planner's journal lists four earlier attempts. A test that limited the mean of seeds 1 to 4 to 10 % failed with the fix: four seeds cannot resolve 10 %, and enough would take minutes.

**Tests.** `PlanCommandTest.smallSampleNearTheTarget_decidesNothing`, which failed before, and its bad inputs. `MatchDayTest.crowdOnASmallTower_playsWithinTenPercentOfItsSample` compares 40 seeds of the sample
with 20 of the crowd over the whole scored time: 3.09 against 2.88 Mbit/s. The first test asked 10 % of a single seed; an independent review found that unsound, since seeds 2, 4 and 6 differ by 16 to 25 %.
It rejected the second one, a limit of one rendition on two seeds, as weaker, and proposed this one. It takes 13 minutes of CPU time.

**Cost.** The shortest run is a fifth longer, which uses up most of the time limit's reserve; a plan was not timed again. A very large ground may get a wider channel than it needs, or exit code 1, until it is planned with a longer time limit.
