# A forwarded refusal lost its `Retry-After`

**Found by** a lead of an independent test. A 503 from a feed's host, relayed by another replica, looked as if its outcome were open.

**Cause.** The header was not among those that are forwarded. **Fix.** It is now.

**Test.** `ApiLimitsTest.shouldForwardTheRetryAfterOfAFeedsHost` failed before. **Cost.** None.
