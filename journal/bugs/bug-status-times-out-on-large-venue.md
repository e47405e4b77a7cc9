# `status` reported an outage of a large, healthy venue

- **Found by:** An independent test of the operator's tools.
- **Symptom:** With 200 edges on two cores, or 80 on one, even the origins "did not answer within 3 s".
- **Cause:** All requests started at once, so each timeout included the client's TLS handshakes with all other servers.
- **Fix:** The first round runs 8 requests at a time. The limit doubles after each 500 ms without a result, so silent servers still time out together.
- **Test:** `StatusClientTest`; its first test fails without the limit.
- **Cost:** With 200 silent servers, the first round takes 2.5 s more.
