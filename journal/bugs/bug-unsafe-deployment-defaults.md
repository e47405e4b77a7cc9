# Unsafe defaults in the deployment files

- **Found by:** The review of a869f147.
- **Symptom:** `keygen`'s venue sent phones to the port of administration. Compose discarded what `run --rm` wrote. The publisher's unit repeated a file for ever. The replay editor did not say that phones receive more than the cut.
- **Cause:** Each was only a note in the manual, or nothing.
- **Fix:** The venue has fan ports, Compose an `output` volume, the unit `Restart=on-failure`, and the editor says so. Open: a camera's password stays in the command lines of `publish` and of ffmpeg, which takes its URL in no other way before version 7.
- **Test:** `KeygenCommandTest.keepsFansOffTheAdministrationPortsOfTheExampleVenue`. No container engine or systemd has run the other changes.
