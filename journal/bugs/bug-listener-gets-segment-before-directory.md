# A new listener got a segment before the directory

**Found by** the independent test of the client library. It showed when a listener was added while an event awaited dispatch.

**Cause.** The repetition of the state was queued behind that event.

**Fix.** Each dispatch first gives new listeners the state.

**Test.** `RunningClientTest.listenerAddedDuringDeliveryReceivesTheStateFirst`.

**Cost.** Not measured.
