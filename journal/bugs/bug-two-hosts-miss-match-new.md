# Two hosts that missed `match new` continued the retired match

- **Found by:** The independent test of the operator's tools.
- **Symptom:** 25 of 25 new segments were acknowledged into the old match.
- **Cause:** The marked replica ignored its peers, but they counted its status as that of an empty disk.
- **Fix:** The status says that the receiver is ignored, and whether its match is retired. A restarted replica then
  waits, and a running one stops committing and answering. A marker file keeps that knowledge across restarts.
- **Test:** `RetiredMatchTest.shouldNotContinueOnTheTwoHostsThatMissedIt`, `shouldRememberTheRetirementUntilThatHostRevokesIt`.
- **Cost:** `match new` on one host of a running match stops it, until that host starts on its renamed directory or an
  empty one.

## What no fix can prevent

Two replicas that have excluded the third must restart unaided if it is lost. Until it starts, they get the same disks and the same silence whether or not
`match new` ran there. That command cannot reach them either, because the manual stops all servers first.
`RetiredMatchTest.shouldNotContinueIfTheRetiredHostNeverStarts` is expected to fail.
