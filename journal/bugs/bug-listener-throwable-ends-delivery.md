# An error in a listener ended all delivery

**Found by** the independent test of the client library. After one `IOException` or `AssertionError`, no listener got another outcome.

**Cause.** Only `RuntimeException` was caught, so the thread died.

**Fix.** `ListenerQueue` and `EventLoop` catch `Throwable`.

**Test.** `RunningClientTest.errorFromOneListenerDoesNotEndDelivery`.

**Cost.** Not measured.
