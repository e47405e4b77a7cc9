# Lost heads were replaced late or never on a congested tower

- **Found by:** The promise check.
- **Symptom:** `congested-edge-crash` missed failover in 12 of 24 runs.
- **Cause:** Redirects and dismissals waited behind seconds of video, and behind the manifests that all phones ask a restarted edge for (824 kB in one second on a tower of 750 kB/s). Two edges appointed heads for one block, and an edge enrolled phones again that it had just redirected.
- **Fix:** `SendWindow` limits unconfirmed video, and splits a share that does not fit. A new edge starts its records slowly. `BlockOwners` keeps an edge from appointing heads while another reports some. A Status that crosses a redirect enrols nobody.
- **Failed attempt:** Crediting a slow transfer in full at its confirmation inflated the window eightfold. It is now scaled by its duration.
- **Result:** With all changes, failover held in the three full-length formats, in two shortened runs, and in two of three runs with the pause inside the change of edge. In the third, the successor was appointed after 384 ms, but only key layers were relayed, and it reached a share after 1.5 s ([K2](bug-k2-late-failovers.md)). `basic` still delivers a replay after up to 33 s ([K4](bug-k4-late-recovery.md)).
- **Later:** The [send window](bug-send-window-stays-inflated.md) no longer stays inflated, and an edge reports a block as its own from its first appointment: two edges had appointed heads 130 ms apart
  (`EdgeFailoverTest.shouldNotAppointHeadsWhileAppointmentsOfAnotherEdgeAreInFlight`, which failed before). With the pause at 28.9 s, seeds 1 to 3 of `basic` and `short`, cut to 34 s,
  one of six runs still misses, at 1,087 ms; it was not traced. The count was also one before these changes, at 1,533 ms, and between none and two in the builds between.
  With the [early handover](bug-k2-late-failovers.md) of 8a293ef6, all six hold, the slowest at 849 ms. That is within the spread between builds, so it proves no fix.
- **Test:** `ReplacementSupplyTest.shouldQueueLittleVideoUntilHeadsConfirmIt`; `EdgeFailoverTest.shouldNotAppointHeadsWhileBackupStillHasThem` and `shouldNotEnrolPhoneWhoseStatusCrossesItsRedirect`; two runs in the slice.
- **Cost:** Ten messages per second from each edge to each other of its sector. Not measured alone; see [the combined cost](../relaying-costs.md).
