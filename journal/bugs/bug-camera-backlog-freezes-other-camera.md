# One camera's backlog froze another's viewers

**Found by** the independent test a869-radio. A camera reconnected after 8 s, and the viewers of a healthy one lost motion for 2.5 s.

**Cause.** The origin publishes the spooled video at once, and the edge striped it in the order of arrival, ahead of all later dependent layers. Its viewers' requests then took the downloader permits,
and their misses lowered the zone's capacity.

**Fix.** A segment is a backlog if it is a quarter of the playout delay late while another stream is on schedule; after an outage of the origin, a whole playout delay. `Striper` sends it only into unbooked turns,
requests for it get only spare permits, and its viewers' misses are not the radio's.

**Failed attempts.** A tolerance of a whole playout delay left 2 s of backlog in the queue, and still froze over 2 % of the other camera's outcomes at equal audiences. So did the right tolerance without the rule on permits.

**Result.** Of the healthy camera's outcomes within 6 s of two reconnections, 0 of 954 lack motion in simulation. On separate processes, one run had 45 of 950, and two that did not keep up 166 of 873 and 31 of 934.
A backlog also displaces the optional frames. Sending those beside it gave 1 of 950 in one run on separate processes, but failed one of the three simulated cases, and was not kept.
The independent test saw 405 of 960 at a869f147.

**Cost.** The late camera's viewers lose what does not fit within the deadline, also after a short cut. Phones without a radio get little of a backlog. All of it is saved and can be fetched.

**Test.** `SupplyFaultTest.backlogOfOneCamera_leavesTheOthersViewersTheirMotion`.
