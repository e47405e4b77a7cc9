# MPEG-TS with several programs gave another program's picture or sound

- **Found by:** The independent test a869-reports.
- **Symptom:** A file got a radio program's sound, and was refused if its programs' clocks differed. A multicast changed its program at a reconnection, and gave no video if its first program was idle.
- **Cause:** Nothing selected a program. The video was the first declared track of the first PMT to arrive, the probe chose among all audio tracks, and the check of a recording took other programs for replacements.
- **Fix:** `ProgramSelector` takes the first program of the PAT that sends video, and the probe, the tracks and the checks see only that one. `SelectedProgram` keeps it for all connections. A lone program may still change its number, as after an encoder's restart.
- **Also:** ffmpeg chose the tracks of multicast RTP by itself, so `RtpConnection` now joins the group.
- **Test:** `ProgramSelectorTest`.
- **Cost:** An idle first program delays the first picture by 1 s. `--audio-track` counts within the program.
