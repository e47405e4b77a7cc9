# A replayed time proof made a phone play an earlier match

**Found by** the independent test of relaying. A device without a ticket made a phone play 73 old segments as live.

**Cause.** The nonce was 0 until the first request, and no request had to be outstanding. Later nonces were raw outputs of an invertible generator, so they could have been answered in advance too.

**Fix.** A proof must answer the latest request, once and within 20 s. Nonces are derived with the ticket's MAC.

**Test.** `TimeRelayTest.shouldIgnoreProofThatAnswersNoRequest`.

**Cost.** Not measured.
