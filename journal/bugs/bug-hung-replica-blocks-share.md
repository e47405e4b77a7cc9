# A replica that hung during an upload blocked Share for 30 minutes

**Found by** a lead from reading `OriginProxy`.

**Cause.** The one timeout that covers the queue for transcoding also applied to a replica that neither read nor answered.

**Fix.** A blocked write fails after 30 s. While the phone waits for the answer, it requests `/healthz` after each 30 s of silence. Two failures in a row end the upload with 502, so the page says that the outcome is not known, and the next upload uses another replica.

**Tests.** `OriginProxyTest.uploadToHungOriginFails` failed before. `uploadWaitsWhileOriginIsHealthyOrFailsOnlyOneHealthCheckInARow` covers a long queue. With a real origin under SIGSTOP, the page released Share after 119 s.

**Cost.** An outage of the tower or the origin's majority that spans two checks now ends the wait, although the upload may still arrive.
