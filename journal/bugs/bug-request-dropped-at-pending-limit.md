# Requests were dropped at the pending limit

**Found by** the independent test of the client library. With 108,000 numbers pending, `requestSegments` had no effect.

**Cause.** The limit threw on the protocol thread, where it was only logged.

**Fix.** Requests are ranges without a common limit, and the caller's thread checks the highest number. Downloads pause while 64 MiB await the listeners.

**Test.** `RequestBindingTest` and `RunningClientTest.numberBeyondTheLimitIsRefused`.

**Cost.** Not measured.
