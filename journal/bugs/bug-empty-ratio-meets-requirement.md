# Figures of nothing met every requirement

**Found by** the independent test of the emulator. `sweep --require` passed on runs without a started replay or a recovery. The test of the pages saw the same as "0 ms" in reports (P17).

**Cause.** Three shares defaulted to their best value. So did every percentile without samples, `clip_mbps`, `collision_share` and the clock error.

**Fix.** All are `null`, which misses every requirement. `unsampled_keys` tells a missing duration from an infinite one, and tables and pages show n/a. The failover durations stay 0 in the JSON: their `null` means "never replaced", and a bound on them holds for a run without a loss.

**Test.** `RunRecorderTest.figuresWithoutSamplesMeetNoBound`, which failed before, and `ResultCommandsTest.pagesShowNoDurationWithoutSamples`.

**Cost.** A requirement on a feature that a scenario lacks now fails.
