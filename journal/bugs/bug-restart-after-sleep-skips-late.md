# A restart after sleep skipped late

**Found by** the independent test of the client library. Skips were late by the 20 s that the device had slept.

**Cause.** The checkpoint assumed a clock that counts from boot, but it included only this process's sleep.

**Fix.** `SuspendSwitch` converts to the boot clock itself.

**Test.** `SuspendSwitchTest`.

**Cost.** Not measured.
