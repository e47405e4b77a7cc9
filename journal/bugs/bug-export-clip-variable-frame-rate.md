# An exported clip had a variable frame rate

- **Symptom:** A clip of a 30 frames/s stream from 1,280 to 5,440 ms had samples of unequal durations, which editors take for a variable frame rate.
- **Cause:** The [fix of the out point](bug-export-exceeds-out-point.md) shortened the first and the last frame.
- **Fix:** The frames stay whole, and `EditList` writes the durations into ffmpeg's `elst`, `tkhd` and `mvhd` boxes.
- **Rejected:** An edit that starts exactly at the in point. ffmpeg's demuxer discards a frame that starts before its edit, so a clip within one frame would have no picture.
- **Test:** `ExportCommandTest.shouldKeepAConstantFrameRateBetweenAnyPoints`.
- **Cost:** Both tracks start up to one frame before the in point, and end as much before the out point.
