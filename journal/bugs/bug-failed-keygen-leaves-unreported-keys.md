# A failed or killed `keygen` left files behind

- **Found by:** The independent test a869-operator; the kill by `KilledCommandTest`.
- **Symptom:** An invalid seat list left new keys without a message, and the next run's tickets all got 401. A kill between a key and its certificate made each later run fail.
- **Cause:** Files were created before the list was read, and reported only at the end. A pair was two separate commits.
- **Fix:** The list is read first, and each step reports its files. A certificate is durable under a pending name before its key.
- **Test:** `KeygenCommandTest.namesTheBadRowAndWritesNoTickets`, `KilledCommandTest`.
