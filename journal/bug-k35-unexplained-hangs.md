# Unexplained hangs

**Found by** [runs on several machines](multi-machine-runs.md), [timings](quiet-machine-timings.md) and the [campaign](operating-envelope.md). The records of those runs are gone.

| Report | Result |
|---|---|
| 5,000 simultaneous TLS connections to an edge | Reproduced and [fixed](bug-k35-tls-burst.md). |
| Campaign seed 90428 never finished | It finished in 5.5 minutes, and failed the failover and recovery checks. |
| Repeated elections under overload | Reproduced with 22 JVMs on three cores: 58 terms in two minutes. A leader that is silent for 500 ms is replaced, as the failover time requires. The same workload passes on 12 cores. Slow disks were a second cause, which is [fixed](bug-disk-overload-deposes-leaders.md). After that, two runs of 16 streams of 25 Mbit/s on two cores had elections only in the 3 s after the start, before the load. |
| A leader that was silent for 9 s | It came with the harness's repeated uploads, which 88a35579 ended ([finding 28](promise-check.md)). Two runs of that scenario on two cores had no election, no segment played before its publication, and every clip complete. In three more, on one, two and three busy cores, no process stopped answering. Phones lagged by up to 37 s there; in the run that was sampled, their threads waited ten times as long for a CPU as they ran. |
| An RTMP emulation without a result | No hang was found. It had 66 s for 40 s of measuring, beside another measurement; three other measurements of that build timed out too. On three cores, `ScreenDelayBenchmark.measureRtmpDelay` finished twice, in 140 and 159 s for 80 s of measuring, while the encoder warned that it was too slow. On two cores, the first picture missed the benchmark's 30 s. Its original 14 vCPUs were not available. |
| Stalls of 4 s on four hosts | Reproduced, and an error of measurement: head-churn.json pauses three heads for 4 s, and `emulate` reported their overdue timers as lag. With 25 JVMs on three cores, the worst timer was 3,966 ms late, but the worst reception only 330 ms. With a pause of 7 s it was 6,993 ms, and 35 ms after the fix, which leaves out the second after a pause (`EmulationTest.scenariosPauseIsNotReportedAsLag`). An earlier attempt missed this: with six phones, that pause selects nobody. The original run's 10 violations cannot be traced any more; this one had none. |
