# A restarted medium hung, and its host exited with 0

**Found by** the independent test of the emulator. The medium waited 603 s for processes.

**Cause.** The new run asked for incarnation 0, so the host kept the old run's process. The medium sent `Finish` after a failure too.

**Fix.** A run has a random id, and a host discards the processes and data of any other. A medium that stops early sends `Abort`. Two neighbouring faults were found by reading: a host that restarted in the warm-up left a process without a session, which threw, and is now launched again; and a paused process stayed stopped after its host was killed, so the shell that stops it now resumes it when its input closes.

**Test.** `HostRestartTest`, `SuspensionTest`.

**Cost.** None in the product; only the emulator changes.
