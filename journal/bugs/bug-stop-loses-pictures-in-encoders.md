# A stop lost the pictures in the encoders

- **Found by:** Reading the code for the exact count of lost frames.
- **Symptom:** SIGTERM ended the feed at a segment boundary or closed the camera, and `publish` could exit with 0 although received pictures were still waiting for sound or for their chunk. The death of an encoder lost its pictures uncounted too.
- **Cause:** Closing a camera kills its encoders.
- **Fix:** A stop ends the decoder of a live input, and reads the encoders to their end. What they still hold after 10 s, or when one fails, counts as discarded.
- **Test:** `EndInputTest`.
- **Cost:** A recording, a buffered source and a backup still stop at the end of a segment. Pictures inside the decoder at the stop are not counted.
