# A burst of TLS connections to an edge never finished

- **Found by:** [Runs on several machines](../multi-machine-runs.md), with 5,000 connections.
- **Symptom:** One client process opened 8,000 connections at once and repeated those that closed. None was answered in 90 s. With 5,000, from 2,000 to over 30,000 attempts failed.
- **Cause:** Netty closes a handshake after 10 s. A peer that works through many of them in turn finishes none before that, and the retries keep it as busy. The client was the bottleneck in every run; an open connection got its answers within 1.4 s.
- **Fix:** Only the listener's own limits apply: 60 s without a message, and 8,192 connections that have not enrolled. All 8,000 were then answered in 19 s, without a retry.
- **Test:** `MessageTransportTest.leavesAnUnfinishedTlsHandshakeToTheListenersTimeout`, `PhoneServerTest.closesAConnectionThatNeverFinishesItsTlsHandshake`.
- **Cost:** A silent socket stays open for 60 s, as it could after a handshake.
