# MPEG-PS reconnects at a very low bitrate

**Superseded:** [Only the decoder restarts now](../decoder-restarts.md), which replaces the fix below and closes its open cases. `TrackChangeTest` tests that.

- **Found by:** `TransportTest`.
- **Symptom:** With about 20 kbit/s of video, `publish` reports an added audio track and reconnects.
- **Cause:** ffmpeg learns of a track from its first pack of 2 KiB. Below about 80 kbit/s, the first video pack outlasts the 200 ms probe, and a later track cannot be decoded.
- **Partial fix:** One reconnection instead of two, after which every connection is probed for 3 s. With `--format mpeg`, the first one is too.
- **Failed attempts:** The probe's length must be set before the format is known. A longer one for all sources delays MPEG-TS, whose probe ends early only with `-scan_all_pmts 0`,
  and ffmpeg refuses that option for any other format. A limit in bytes also ends the search for a fast MPEG-TS source's tables. A relay that shows Java the first bytes of every
  transport would fix it, at the price of another process in each camera's path; it was not built.
  A longer probe only lowers the threshold, to 27 kbit/s with the 600 ms that SRT now has. ffmpeg decodes no track that appears after its probe, and no option ends a probe at the later of a duration and a size.
- **Test:** `SourceRecoveryTest.findsTheAudioOfSlowMpegPs`; `TransportTest.keepsTheFirstConnectionOfSlowMpegPs` is expected to fail.
- **Cost:** Such a source starts 3 s later.
