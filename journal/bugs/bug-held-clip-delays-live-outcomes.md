# A held clip delayed live outcomes

The [independent check](../promise-check-goal.md) saw skips 126 to 321 ms after their deadlines, shortly after an edge's return. TLS, class loading and the busy host were the first guesses, and all were wrong.

**Cause.** One timer call read, decrypted and hashed every held segment of a request. That also happens when one missing segment arrives and releases those behind it.
A clip of 56 s took 1,050 ms of CPU without the JVM's intrinsics, as on a phone, and five live skips came 104 to 904 ms late. A head sent nothing for as long. Calls take no virtual time, so no simulation could show it.

**Fix.** `DeliveryQuota` ends a poll's deliveries after 256 kB, for clips and recovery together, and the next poll follows 1 ms later. Segments that wait are neither requested nor counted as a backlog.
Another thread for the decryption was not tried: it would need a second path through the cache, and the simulator could not run it.

**Cost.** A held clip of 10 s at 3.2 Mbit/s takes about 13 ms to deliver. Its first segment comes as early as before.

`DeliveryQuotaTest` counts the segments per call.
