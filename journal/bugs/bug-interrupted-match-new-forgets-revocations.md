# A killed `match new` lost revocations and accounts

- **Found by:** The independent test a869-operator.
- **Symptom:** A kill between the two renames left no directory, and the origin started an empty one.
- **Cause:** The fresh directory had a random name, and no marker existed.
- **Fix:** It first gets the name `DIR.match-new-incomplete`, beside which servers refuse to start. A repetition completes or undoes the renames.
- **Test:** `KilledCommandTest`. It stops one traced process at each change and copies its files; a process per kill took five times as long.
