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

## What it costs

Compiled code is somewhat slower. The whole match day on three cores reached its fourth second after 214 instead of 247 core-seconds with all three limits, and then took 56 instead of 50 per simulated second, in one run each.
On 32 cores, 17 s of it took 1,263 and 1,178 core-seconds with the chosen option, and 1,245 and 1,249 without. One option therefore serves all sizes; a long run of a whole bowl may be a few percent faster with
`GAREPLAY_JAVA_OPTS=-XX:FreqInlineSize=325`.
