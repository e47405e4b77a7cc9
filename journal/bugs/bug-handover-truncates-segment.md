# A handover truncated a fan camera's segment

- **Found by:** The test of the feeds' fixes, at 250abfb0.
- **Symptom:** When the host's disk fell below the reserve and the fan resumed at once, up to 1.4 s of video were lost.
- **Cause:** The killed transcoder's output closed the interrupted segment, and the former host published it. The new host's whole segment has the same token, so it counted as a retry.
- **Fix:** A recording that is left to another transcoder spools no chunk after its cancellation, and deletes its spool.
- **Test:** `FeedLossTest.shouldNotSaveTheSegmentThatAnAbandonmentInterrupts`.
- **Cost:** The next host also transcodes the whole segments that were still in the spool.
