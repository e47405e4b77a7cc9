# Stop dropped a camera's queued video silently

- **Found by:** The independent test of the clients, at a869f147, by reading.
- **Cause:** After Stop, the page gave up at the first transient failure, and showed no notice.
- **Fix:** It repeats each slice as before, and names the loss if one fails for good.
- **Test:** `DialogPageTest.sendsTheQueuedSlicesAfterAStopAndNamesTheirLoss`.
- **Cost:** During an outage, the next camera can start only after up to 30 s.
