# A replaced head was reported as never replaced

- **Found by:** The independent test of the relaying's fixes, in 1 of 100 seeds.
- **Symptom:** One head crashed while the camera was cut off. Its replacement started 44 ms after the video returned, but `simulate` reported a violation.
- **Cause:** The first appointee had been a head earlier, and handed over before it had any video to start with. The harness still listed it as a healthy head, whose successor ends no loss.
- **Fix:** A former head that is named as a predecessor after a new appointment counts like any appointee that has not started.
- **Test:** `RelayFaultTest.headThatCrashesWithoutVideo_isReplacedByTheSuccessorOfItsSuccessor`, which failed before.
