# A new leader signed a second deadline after an emptied follower's pong

- **Found by:** Seed 19 of `OriginCampaignTest`, once its uploads changed the timing. Segment 33 was published with deadlines 851 ms apart.
- **Cause:** The leader and one follower had stored the deadline. The leader then lost its disk, and the third replica was elected. It served after the first pong, which came from the emptied replica and so reported no deadline.
- **Fix:** A pong says whether its sender was catching up in this term. A leader that has inherited segments then also waits for the other follower, for at most 1 s.
- **Cost:** Up to 1 s before serving, if the only follower has just restarted. The second deadline remains possible if the other follower is silent for that second too.
- **Test:** `EmptiedLeaderTest`.
