# The API shortened a feed's title silently

- **Found by:** The review of the fix to the [fan page's title](bug-p6-cut-camera-title.md).
- **Symptom:** A title of 49 to 200 bytes was confirmed whole, and phones showed its first 48 bytes.
- **Cause:** A feed is a clip, whose title has 200 bytes, and also a stream, whose title has 48.
- **Fix:** Every description of a feed has `stream_title`, which is what phones show. A refusal was rejected, because 1b9a51d0 documents 200 bytes for this request.
- **Test:** `FeedDurabilityTest.shouldAnswerALongTitleWithWhatFansSeeOfIt`.
- **Cost:** None.
