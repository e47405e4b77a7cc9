# Clusters that are absent, or that watch something else

The plan gives each cluster `1 / coverage` of the frames. The fault campaign found the flaw without
any fault (seeds 40 and 102): when one of four neighbouring clusters watches a stream, it sends a
quarter of what its phones need, and they lived on 11 to 21 MB of direct downloads.

| Option | Verdict |
|---|---|
| Raise the quota of the watching cluster | Not built: it owns a quarter of the airtime, and its neighbours' slots are busy with other streams. |
| Edges exchange demand | Not built: neighbours belong to different edges and sectors, and edges share nothing else. |
| Heads announce their slot and watched streams by radio | Kept: 21 bytes per head every 2 s. |

The same notice replaces a first attempt at reclaiming idle turns by the phase of overheard frames,
which gave every idle slot to one cluster while quotas stayed equal. Slots are now dealt evenly, and
never under spatial reuse, where a silent slot is in use out of range.

Replays use the same idea: the request is a full-power broadcast, so every cluster that the
requester hears contributes. At first the edge supplied tower symbols if any head lacked the
generation (rejoin.json: 190 generations supplied, 51 cached, 1.85 tower copies). Letting only the
holders send, together with no longer counting replays towards a phone's head coverage, gave 0, 245
and 1.04.

## Clip start (goal-rush.json, p95)

| Step | Result |
|---|---|
| Replay redundancy lowered by 15 % to speed up recovery | 4.4 s, from 0.9 s. I blamed the redundancy, restored it for clips, and still got 5.0 s. |
| A stream's segments leave the edge in playback order, not request order | 1.2 to 1.4 s, but up to 2.6 % of plays stalled |
| Playback waits for 1.7 segments, counted in symbols | 1.5 to 1.6 s, no stall |
| Other seeds | 7 to 8 s. Probably one edge's clusters had missed a request, so half a generation was sent and no head could complete it. |
| A head treats feedback for a replay that it was never supplied with as a request | 1.2 to 1.8 s on six seeds, no stall |
| The same, for uploads only | For past live video it made holders resend whole generations: rejoin.json used 1.07 to 1.22 tower copies, and now uses 1.03 to 1.07. |
