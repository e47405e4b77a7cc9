# `status` exited with 0 while the followers could not reach each other

**Found by** the independent test of the origin. After the leader's crash, no video was saved, and nothing had warned of it.

**Cause.** Each replica reports the peers that it hears, but no rule read them.

**Fix.** `status`, the dashboard and `gareplay_problems` name each direction in which one ready replica does not hear another.

**Test.** Two tests of `ProblemRulesTest` failed before. **Cost.** None.
