# Less inlining for simulations

## Problem

In a run of 2,345 phones for 14 s on one core, async-profiler put 48 % of the samples in the C2 compiler, which had not finished when the run ended.
The simulating thread meanwhile ran the slow, profiling code of tier 3. The hot code is wide and flat: C2 inlines the same deep call trees into many roots,
and compiles them again whenever a new phase of the match takes an unseen branch.

## Options

CPU seconds of that run on a loaded 32-vCPU Xeon, OpenJDK 17. Each column ran side by side, once; equal runs in different columns differ by up to 25 %.
All have the same history.

| Options | A | B | C |
|---|---|---|---|
| Default | 95, earlier | | 80 |
| C1 only | 78 | | |
| C2's thresholds times 20 | 73 | | |
| `FreqInlineSize=100`, `InlineSmallCode=600`, `MaxInlineLevel=6` | 61 | | |
| The same, and the thresholds | 55 | | |
| `FreqInlineSize=50`, `InlineSmallCode=400`, `MaxInlineLevel=5` | | 45 | 49 |
| The same, and the thresholds | | 44 | |
| `FreqInlineSize=50` (chosen) | | | 52 |

One option gives nearly all of the gain. Class-data sharing was not tried: it shortens class loading, which is not where the time goes.
