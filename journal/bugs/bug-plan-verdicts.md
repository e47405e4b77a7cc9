# `plan` gave wrong or contradictory verdicts

**Found by** the independent test of the pages.

| Row | How it showed | Cause | Fix |
|---|---|---|---|
| P18 | `--target-mbps 4` failed although everything played in full | The scene's own 3.98 Mbit/s was compared with 4 | The target refers to the renditions' declared bitrates |
| P19 | 102 and 103 seats needed 7 and 20 Mbit/s | One seed decided each run | Up to five seeds must all meet the target, and disagreements are listed |
| P20 | "25 meets the target" beside "30 meets the target, and 20 does not" | The declared capacity was no candidate | It is the answer if it is smaller |
| P20 | A remedy at 20 MHz beside a venue file with 40 | The file took the best width on the insufficient tower | It takes the remedy's width |

Two stands with 102 and with 103 seats now both need 10 Mbit/s at 20 MHz. The finder's own seat lists were not kept.

**Test.** `PlanTest`; `PlanCommandTest.topRendition_meetsItsNominalBitrateOnEverySeed`.

**Cost.** A small ground uses up to five times as much of its time limit: those plans took 4.5 minutes each on three cores.
