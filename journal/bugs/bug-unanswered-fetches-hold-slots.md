# Requests for absent video held an edge's fetch slots

**Found by** the independent test of relaying. One phone's requests kept the edge from fetching a published clip.

**Cause.** A fetch that the origin does not answer holds one of 16 slots until its timeout.

**Fix.** Video that is not known to be published gets at most four slots, and the answer for an unused number frees its slot.

**Test.** `EnrolmentTest.shouldKeepFetchSlotsForVideoThatExists`.

**Cost.** Not measured.
