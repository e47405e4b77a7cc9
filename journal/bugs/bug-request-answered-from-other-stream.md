# A pending request got a later stream's video

**Found by** the independent test of relaying. After `stream remove`, another camera of that name answered 20 requests.

**Cause.** Requests held only names, which each poll resolved again.

**Fix.** [Requests are bound](bug-pending-request-gets-next-match.md) to a stream id.

**Test.** `RequestBindingTest.shouldFailSegmentsWhoseNumbersAreUsedAgain`.

**Cost.** Not measured.
