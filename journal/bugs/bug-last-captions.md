# A recording lost the captions of its last frames

- **Symptom:** The output lacked the last characters, without a message.
- **Cause:** Captions join the next picture that is encoded, and none follows the last. They remained if their reader trailed the pictures, or if the last picture was a key frame, which carries none. The end of each part also closed their socket with unread bytes.
- **Fix:** The end of a part waits for the reader. The end of the input repeats the last picture until the queue is empty, usually once.
- **Not built:** Making each picture wait for its own captions. ffmpeg writes its outputs in turn, so a full queue of pictures could block the awaited ones.
- **Test:** `CaptionTest`.
