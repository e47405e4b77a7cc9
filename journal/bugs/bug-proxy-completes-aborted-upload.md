# The proxy completed an aborted upload

**Found by** the independent test of the client library. A quarter of a chunked upload became a pending clip.

**Cause.** HttpCore writes the last chunk when it closes the outgoing stream, also after a failure.

**Fix.** `ForwardedEntity` closes the socket first. It also limits each write, which had no timeout.

**Test.** `OriginProxyTest`.

**Cost.** Not measured.
