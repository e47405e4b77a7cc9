# Staggered restarts gave false violations of integrity

**Found by** the independent test a869-radio. During one outage of all replicas the edges restarted, and later the camera. The run had 657 violations, although every played hash had been captured.

**Cause.** The emulator expected a jump of match time only if no edge or camera ran. A restarted one runs, but has no match time. The history then kept the old numbers for new captures.

**Fix.** Only a client that has run since before the last replica stopped keeps the match time. It costs nothing.

**Test.** `ServerFaultSimulationTest.restartsOfAllClientsDuringAnOutageOfTheOrigin_keepTheHistoryInTheOriginsNumbers`.
