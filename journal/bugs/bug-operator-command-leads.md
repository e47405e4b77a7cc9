# Four small faults of `status`, `profile` and `link`

- **Found by:** A code review; reproduced by the tests below.
- **Symptom:** `status` needed `admin.token`. `profile` exited with 0 on a full disk. `link --qr` overwrote a file, and
  `link` accepted a block outside the venue.
- **Cause:** Each lacked a check; Java's standard output hides write errors.
- **Fix:** `status` uses `monitor.token` for origins too. Any command whose output cannot be written exits with 2.
  `link` stages a new file, and checks the block.
- **Test:** `StatusCommandTest`, `LauncherTest.failsIfTheOutputCannotBeWritten`, `LinkCommandTest`.
- **Cost:** A command whose pipe is closed early also exits with 2.
