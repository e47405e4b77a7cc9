# The baseline commit

The tag `baseline` is commit 1fae549: the first on which the whole main job ran and `scripts/test`
passed. The parts were built side by side, so it already has scheduled airtime, progressive relay
and the replicated origin. The first protocol that ran at all is 314dd79; its figures are in
[feedback-and-member-relay.md](feedback-and-member-relay.md).

`simulate`, seeds 101 to 110, no violation:

| Scenario | full_share | wait_p99_ms | tower_copies | collision_share | control_airtime_share |
|---|---|---|---|---|---|
| cluster | 1 | 203 to 228 | 1.022 to 1.023 | 0.003 to 0.004 | 0.007 to 0.008 |
| wide-cluster | 1 | 470 to 1,039 | 1.022 to 1.039 | 0.005 to 0.010 | 0.007 |
| shadowed-members | 0.991 to 1 | 591 to 1,620 | 1.021 to 1.022 | 0.030 to 0.086 | 0.016 to 0.019 |

`emulate` of cluster.json with one process per phone was measured on fbf4d87, a few commits earlier:
full_share 1, 1 and 0.962, tower_copies 1.04, 1.07 and 1.17, no violation. The failing run waited 22 s
for host CPUs. [quiet-machine-timings.md](quiet-machine-timings.md) has the details.
