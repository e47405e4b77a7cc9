# A stale edge rejected valid tickets

**Found by** the independent test of relaying. A replacement ticket was rejected by an edge that was cut from the origin, and the phone never tried the other.

**Cause.** The edge judged by an outdated registry, and its rejection did not say that it was stale.

**Fix.** A stale edge answers such a ticket only with a TimeReply, which makes the phone move. Its word also changes neither a phone's confirmed match nor sets its clock back.

**Test.** `StaleServerTest`.

**Cost.** While no edge reaches a leader, a wrong ticket is not reported; it still gets no session.
