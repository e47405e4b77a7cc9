# A feed's end deleted its unsaved video

- **Found by:** The independent follow-up of leads.
- **Symptom:** 40 pieces and the DELETE got 200 during an outage, and 2 s of 20 s were saved. A timeout or a resumption lost video without any outage.
- **Cause:** `FanFeed` waited 2 s for its spool, or not at all, and deleted it. Aborting also killed the transcoder with its input.
- **Fix:** Every end now closes the input, lets the transcoder finish, and waits until the spool is saved or the feed can no longer take it. The spool survives
  a restart. DELETE answers after `EndFeed`, whose reason names the unsaved duration. Idle time is counted in watchdog ticks while the replica is current, so
  neither a pause nor an outage ends a camera.
- **Test:** `FeedDurabilityTest`.
- **Cost:** DELETE blocks for up to 20 s and can get 503 or 410. The loss of the replica itself is [another bug](bug-lost-feed-replica-loses-video.md).
