# A change of edge doubled the sector's peak

Found by the independent test of the clients. Three phones moved to the other edge, and two left later. `status` reported a lasting outage: "1 phone(s) remain of 6".

**Cause.** The former edge keeps silent sessions for 30 s, and the coordinator added up all edges' counts of a block. The sessions' expiry also counted as phones that fell silent.

**Fix.** A block counts as many phones as its fullest edge reports. Timeouts count only from 15 s before the peak last stood,
and not if another edge has had heads for the block since the phone was last heard. Without that, phones that left within 30 s of the move still counted as lost.
The warning of a shortage also counted such a block twice (`ProblemRulesTest.shouldCountABlockOnceIfTwoEdgesReportIt`).

**Tests.** `EdgeFailoverTest.shouldCountPhonesOnceWhileTheirFormerEdgeKeepsTheirSessions`, `shouldCountOnlyTheTimeoutsOfPhonesThatHaveNotMoved` and `StatusWindowTest.ignoresTheTimeoutsOfPhonesThatMovedToAnotherEdge` failed before.

**Cost.** A block that stays split between edges is undercounted, also for its share of downloader slots. The former edge's sessions still show under No reports until they expire.
