# Overlapping faults of servers and phones break failover and playout

**Finder.** The independent test of the fixes to phones and relaying, as leads from `simulate`.

**Symptom.** Of 250 generated scenarios that overlap faults of servers and phones, 44 broke a promise, against 41 at c5671ae0. A head that is lost during an outage of all servers
is replaced about 2.1 s after video returns. Phones that restart while all edges are down miss outcomes. Both also happen at c5671ae0. Eight late failovers
appear with da79dab6, apparently because other phones are heads.

**State.** Open. No cause is traced, no fix was tried, and no test shows it.
