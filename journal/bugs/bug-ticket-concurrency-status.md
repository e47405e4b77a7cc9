# A ticket's concurrency limit gave the wrong status

- **Found by:** A reading of the code.
- **Symptom:** 429 instead of the documented 503.
- **Cause:** `RequestPool` treated it as a rate limit.
- **Fix:** It answers 503 with `Retry-After`.
- **Test:** `ApiLimitsTest.shouldLimitTheSlowTransfersOfOneTicket`.
- **Cost:** Not measured.
