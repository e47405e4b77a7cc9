# Live AAC in LATM was published as silence

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** The independent test of clients.
- **Symptom:** No sound and no warning, if the first audio packet came over 200 ms after the first picture.
- **Cause:** ffmpeg takes the codec of MPEG-TS types 0x11 and 0x06 from their packets. After the short probe, the track was neither audio nor new.
- **Fix:** Such a track causes one reconnection. Later connections have a probe of 3 s and declare the PID as LATM, until a sender uses it otherwise. SRT is probed for 600 ms, so that the usual sender is not disconnected.
- **Failed attempt:** Reconnecting a listener for a private track. The independent test of the fix showed that this disconnects a sender with idle data and no audio (`SourceRecoveryTest.keepsASenderWithAnIdleDataTrack`).
- **Test:** `SourceRecoveryTest.findsAudioWhoseCodecTheTablesOmit`, `findsTheAudioOfAnotherSenderAfterLatm`, `TransportTest.keepsTheFirstConnectionOfAnSrtSenderWithLatm`.
- **Cost:** MPEG-TS over SRT starts 0.4 s later.
- **Still open:** A private track without descriptors that is silent for the whole longer probe counts as data until the next connection. Its codec is unknown, so it cannot be declared
  as LATM is. `SourceRecoveryTest.findsPrivateAudioThatStartsAfterTheLongerProbe` is expected to fail.
