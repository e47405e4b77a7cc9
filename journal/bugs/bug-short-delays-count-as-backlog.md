# Short delays count as a backlog, and freeze video (open)

- **Found by:** The test of the radio's fixes.
- **Symptom:** After cuts of 3 s, a camera's own viewers had a motion of 0.79 to 0.91, against 0.98 to 1.00 at a869f147 (five simulated seeds). With pauses of 1 s of the only edge and two cameras, it was 0.85 to 0.90 against 0.94 to 0.98 (three).
- **Cause:** The [fix of the camera's backlog](bug-camera-backlog-freezes-other-camera.md). A backlog keeps its rendition and gets only spare turns and permits, and `TimelineMonitor.isBacklog` judges by the edge's clock at striping.
- **Fix:** Not attempted. To try: require that a timeline has shown the stream itself as late, and relay a backlog in its lowest rendition. The fix was kept because a869f147 froze a healthy camera's viewers instead.
- **Test:** `ShortDelayTest`, expected to fail. Both cases pass at a869f147.
