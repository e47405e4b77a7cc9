# The checker passed a tower collapse, and skips at a head's loss

**Found by** the review of a869f147. `simulate`, `emulate` and `check` printed both as findings and exited with 0, although the brief names both as failures.

**Fix.** Two further promises, `tower` and `churn`, give exit code 1. A skip is charged to a head's loss if the phone is healthy, the head was replaced, and from 3 s before the loss
neither the conditions changed nor the phone skipped anything else. Any other skip after a loss stays a finding: an edge's outage or a jammed channel explains it as well.

**Cost.** `violation_counts` has two more keys, and the summary reads "All promises held."

**Test.** Three cases of `RunRecorderTest` replace the one that expected "All four promises held" beside a collapse.
