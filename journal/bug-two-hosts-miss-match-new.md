# Two hosts that missed `match new` continued the retired match

- **Found by:** The independent test of the operator's tools.
- **Symptom:** 25 of 25 new segments were acknowledged into the old match.
- **Cause:** The marked replica ignored its peers, but they counted its status as that of an empty disk.
- **Fix:** The status says that the receiver is ignored, and whether its match is retired. A restarted replica then
  waits, and a running one stops committing and answering.
- **Test:** `RetiredMatchTest.shouldNotContinueOnTheTwoHostsThatMissedIt`.
- **Cost:** `match new` on one host of a running match stops it, until that host starts on its renamed directory or an
  empty one. Two replicas that excluded the marked host still run until they hear it.
