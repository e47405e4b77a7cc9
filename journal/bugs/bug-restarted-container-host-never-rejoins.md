# A host that restarted in a container never rejoined

**Found by** the independent test of the emulator. Its phones never played again, and `medium` exited with 0.

**Cause.** A new process was recognised by its PID, which repeats in a new PID namespace. A lost process was only a warning.

**Fix.** A random nonce identifies a process. A run that ends without one of its processes exits with 2. One whose process returned is judged as before, with the absence recorded as a fault.

**Test.** `HostRestartTest.processesWithOnePidAreDistinguishable`, `EmulationTest.runThatLosesAProcessForGoodIsIncomplete`.

**Cost.** None in the product; only the emulator changes.
