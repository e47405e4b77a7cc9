# A pinned clip stopped playing after 1,024 clips

**Found by** the independent test of the client library. It was listed, but each request got 503.

**Cause.** The catalogue evicted by first insertion, and then refused the answer to the lookup as known.

**Fix.** Eviction follows the latest entry, and a lookup's answer is accepted whenever the name is missing.

**Test.** `RequestBindingTest.shouldDeliverRepeatedClipAfterManyOthers`.

**Cost.** Not measured.
