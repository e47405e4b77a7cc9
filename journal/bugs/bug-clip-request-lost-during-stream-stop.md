# A clip request was lost while its stream was stopped

**Found by** the independent reproduction of leads. A request during a stop of 2 s got no callback.

**Cause.** A stop ended it like a withdrawal.

**Fix.** It waits. A withdrawal reports `onClipFailed`.

**Test.** `RequestBindingTest.shouldDeliverClipOnceItsStreamResumes`.

**Cost.** Not measured.
