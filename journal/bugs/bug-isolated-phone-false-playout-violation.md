# `check` asked an isolated phone for numbers that it could not know

**Found by** the independent test of the emulator's fixes. It showed when all servers restarted while a phone had no link.

**Cause.** The new rule for phones without links ignored the jump of segment numbers that follows a loss of match time.

**Fix.** The phone's obligation ends when the numbers outrun the time.

**Test.** `HistoryCheckerTest.phoneWithoutLinksOwesOnlyTheNumbersOfItsSchedule`.

**Cost.** None in the product.
