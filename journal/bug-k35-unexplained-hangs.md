# Unexplained hangs

**Found by** [runs on several machines](multi-machine-runs.md), [timings](quiet-machine-timings.md) and the [campaign](operating-envelope.md). The records of those runs are gone.

| Report | Result |
|---|---|
| 5,000 simultaneous TLS connections to an edge | Reproduced and [fixed](bug-k35-tls-burst.md). |
| Campaign seed 90428 never finished | It finished in 5.5 minutes, and failed the failover and recovery checks. |
| Repeated elections under overload | Reproduced with 22 JVMs on three cores: 58 terms in two minutes. A leader that is silent for 500 ms is replaced, as the failover time requires. The same workload passes on 12 cores. Slow disks were a second cause, which is [fixed](bug-disk-overload-deposes-leaders.md). After that, two runs of 16 streams of 25 Mbit/s on two cores had elections only in the 3 s after the start, before the load. |
| A leader that was silent for 9 s | It came with the harness's repeated uploads, which 88a35579 ended ([finding 28](promise-check.md)). Two runs of that scenario on two cores had no election, no segment played before its publication, and every clip complete. |
| An RTMP emulation without a result | Not repeated. It had 66 s for 40 s of work, beside another measurement; three other measurements of that build timed out too. |
| Stalls of 4 s on four hosts | Not repeated. Each host ran 25 JVMs on 4 vCPUs, and later runs lost as much video when CPU was stolen. On three cores, `scripts/test-hosts` fails with receptions up to 16 s late, at 1b9a51d0 too. The scenario's own pause of 4 s is not the cause today: with six phone processes, the worst reported lag was 0.8 s. |
