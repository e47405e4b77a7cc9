# Unexplained hangs

**Found by** [runs on several machines](../multi-machine-runs.md), [timings](../quiet-machine-timings.md) and the [campaign](../operating-envelope.md). The records of those runs are gone.

| Report | Result |
|---|---|
| 5,000 simultaneous TLS connections to an edge | Reproduced and [fixed](bug-k35-tls-burst.md). |
| Campaign seed 90428 never finished | It finished in 5.5 minutes, and failed the failover and recovery checks. |
| Repeated elections under overload | Reproduced with 22 JVMs on three cores: 58 terms in two minutes. A leader that is silent for 500 ms is replaced, as the failover time requires. The same workload passes on 12 cores. Slow disks were a second cause, which is [fixed](bug-disk-overload-deposes-leaders.md). After that, two runs of 16 streams of 25 Mbit/s on two cores had elections only in the 3 s after the start, before the load. |
| A leader that was silent for 9 s | Reproduced at the [finding's](../promise-check.md) commit, 0a8e0d12, and a fault of the harness: see below. |
| An RTMP emulation without a result | Not reproduced, and no evidence of a hang: see below. |
| Stalls of 4 s on four hosts | Reproduced, and an error of measurement: head-churn.json pauses three heads for 4 s, and `emulate` reported their overdue timers as lag. With 25 JVMs on three cores, the worst timer was 3,966 ms late, but the worst reception only 330 ms. With a pause of 7 s it was 6,993 ms, and 35 ms after the fix, which leaves out the second after a pause (`EmulationTest.scenariosPauseIsNotReportedAsLag`). An earlier attempt missed this: with six phones, that pause selects nobody. The original run's 10 violations cannot be traced any more; this one had none. |

## The silent leader

`emulate` of `small-clips:short` at 0a8e0d12 reported twice in one run that the leader had stopped answering. It had not: there was no election, its longest collection took 332 ms, and
publications were at most 945 ms apart. Its control connection to the medium, over which that harness repeated each upload every second, failed 15 times; the followers' failed 5 times.
The medium took that for silence. 88a35579 ended the repetition.

At 553be4ea, on the same three busy cores, no process stopped answering, the leader's connection failed no more often than the others', and every clip was complete. Five earlier runs had no silence either.
The finding's segment that played before its `published` event did not recur in either run. A report that was lost with that connection would explain it, but this was not shown.

In virtual time, 100 seeds submitted ten uploads of 150 segments to random replicas during live video, half of them over replica links of 2 MB/s. No seed had an election,
450 ms without a timeline, an unanswered upload, or a manifest at the edge that was not published.

## The RTMP emulation

The [measurement](../quiet-machine-timings.md) had 66 s, of which it waits 40 by design. That left 26 s to start the servers, 100 phones, the encoders and Chromium, in a run with 74 s of steal time,
against 5 and 9 s in the two that finished. The unrelated benchmark beside it timed out too. On three cores, the same start and stop take 60 to 79 s, and both such runs finished.

The only step that it does not share with the raw-video run is the RTMP listener, which is bound before its sender starts. 40 starts of `publish --listen` and a sender, with three replicas and a phone on three busy cores,
all gave video, after 0.9 to 3.8 s. Each publisher exited within 0.6 s of SIGTERM, half of them with their sender killed. The original logs are gone, so a slow start remains an inference.
