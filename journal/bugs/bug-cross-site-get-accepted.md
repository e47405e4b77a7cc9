# The fan server answered other sites

**Found by** the independent test of the client library. A page of another origin played a thumbnail and evicted an instant replay.

**Cause.** Browsers omit `Origin` from embedded GET requests.

**Fix.** The server checks `Sec-Fetch-Site`, or else `Referer`, and sends `Cross-Origin-Resource-Policy` and `frame-ancestors`.

**Test.** `FanServerTest.letsOtherSitesOnlyLinkToThePage`.

**Cost.** Not measured.
