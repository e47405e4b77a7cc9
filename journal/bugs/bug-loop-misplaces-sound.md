# `--loop` misplaced and lost sound

- **Found by:** The independent test of the fixes to ingest.
- **Symptom:** With 0.7 s of sound in 2 s of video, the sound repeated every 0.7 s. With an edit list that hides 1 s, each repetition ended in 1 s of silence; without sound, in 1 s of a frozen picture.
- **Cause:** ffmpeg's `-stream_loop` advances the timestamps by the span of the audio packets, or else of the video's. That span includes what an edit list hides.
- **Fix:** Each repetition is a part with its own decoder process, which the synchroniser appends like a concatenated file. The encoders keep running. Opening the input again, as for MPEG-TS, would have restarted them too.
- **Test:** `LoopedSoundTest`.
- **Cost:** One start of ffmpeg per repetition. Silent video of under 0.5 s therefore keeps ffmpeg's loop.
