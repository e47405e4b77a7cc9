# The rehearsal counted the slate's frames as missing

- **Found by:** `scripts/rehearse`.
- **Symptom:** An export of 97 s had 2,881 frames.
- **Cause:** The count without `fps` assumed 30 frames per second, and the slate has 25.
- **Fix:** That check now allows no step of over 50 ms between two frames. The limits of the duration are unchanged.
- **Test:** `scripts/rehearse`.
- **Cost:** None.
