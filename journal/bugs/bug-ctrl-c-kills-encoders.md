# Ctrl-C killed the encoders before their flush

- **Found by:** The test of the cameras' fixes.
- **Symptom:** 13 frames were lost, and `publish` reported a failed encoder.
- **Cause:** A terminal sends SIGINT to the process group, and ffmpeg handles it even if its parent ignores it.
- **Fix:** On Linux, encoders of normal priority start through `setsid`. They exit at the end of their input, so none outlives the JVM. Other systems have no such program, and keep the bug.
- **Test:** `EndInputTest.startsAnEncoderOutsideTheProcessGroupThatCtrlCInterrupts`.
- **Cost:** Linux needs `setsid`, which util-linux and BusyBox provide.
