# Stopping a unit killed a running upload's encoders

- **Found by:** The independent test of the core.
- **Symptom:** A valid upload got 501.
- **Cause:** systemd signals the whole control group by default.
- **Fix:** The origin's and the publisher's units set `KillMode=mixed`. An encoder that dies after its first frame gives 503. systemd itself was not run.
- **Test:** `SourceRecoveryTest.reconnectsAfterItsEncoderDies` covers the classification; the units have none.
- **Cost:** Not measured.
