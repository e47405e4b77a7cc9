# A client without a token blocked the operator's API

- **Found by:** The independent test of cameras and uploads.
- **Symptom:** 300 connections that read nothing made `/healthz` time out.
- **Cause:** Each blocked write held one of the threads that both ports shared. Fans' responses were also written outside their slots.
- **Fix:** Responses up to 32 KiB are written asynchronously, and larger ones inside their slots. `fan_port` has its own threads and a connection limit.
- **Rejected:** Separate threads alone: the same client would still block all fans.
- **Test:** `HttpServiceTest.shouldFinishAHandlerWhoseClientReadsNothing`, `HttpServiceTest.shouldAnswerWhileAllThreadsOfThePublicPortAreBlocked`, `shouldLimitOnlyThePublicPortsConnectionsAndCloseIdleOnesAtTheLimit`.
- **Cost:** Not measured.
