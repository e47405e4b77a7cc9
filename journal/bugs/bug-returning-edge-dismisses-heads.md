# An edge that returned dismissed its healthy heads

- **Found by:** Traces of the fault campaign's false takeovers (seeds 811602 and 811683).
- **Symptom:** After an edge's pause, all five heads were dismissed on their return, and the block had none for up to 300 ms. After a cut, standbys took over beside them.
- **Cause:** The edge read the heads' `Leave` only when it resumed, and dated their terms' end to that moment. Their next claims then looked older than it. It also reported
  the leases of heads at another edge as vacant and impaired, and blamed heads that had moved while it was cut off.
- **Fix:** A term that ends long after the last heartbeat makes no claim stale. Vacant leases are renewed while another edge reports heads for the block, and such heads leave as planned.
- **Result:** In 22 runs of 25 phones with a pause, crash or cut of the edge, false takeovers fell from 35 to 7. One run with a pause of 2 s and delays of 60 to 180 ms plays a group of pictures as key layers, before and after.
- **Test:** `EdgeFailoverTest.shouldKeepHeadsThatReturnToAPausedEdge` and `RelayFaultTest.edgeThatReturns_keepsTheHeads`.
- **Cost:** None measured.
