# A playout delay above 4 s scored the last segments as skipped

**Found by** a review of the code.

**Cause.** The feed stops 4 s before the end of a run. With a longer delay the last deadlines follow the end, and a missing outcome counted as a skip.

**Fix.** A segment whose deadline follows the run is not scored. Scoring only the phones that had already played it would flatter the run.

**Test.** `RunRecorderTest.segmentWhoseDeadlineFollowsTheRunIsNotScored`, which failed before.

**Cost.** None in the product.
