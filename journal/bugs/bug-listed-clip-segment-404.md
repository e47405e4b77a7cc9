# A listed segment of a clip was 404

**Found by** the independent test of the client library. It showed after a pause during which the cut was extended, or three other clips were opened.

**Cause.** The download had been closed, and segment requests did not wait for the new one.

**Fix.** They wait. A complete download also keeps its range until a player asks for the playlist again, so a paused player's numbers stay valid.

**Test.** `FanServerTest.clipIsRequestedOnceAndDisappearsWhenWithdrawn`.

**Cost.** Not measured.
