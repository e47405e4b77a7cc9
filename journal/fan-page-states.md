# The fan page when things change under it

## Problem

A walk through the page as a fan found a dozen wrong messages and dead ends. Most had one of three causes: the page reacted to a transition that it had to witness, it inferred a reason from a bare 404, or it kept a fact only in a request that a reload destroys.

## Subscription

The report said that the page does not resend its subscription after the demo's flooding. That was our first guess too, and it was half right.

| Restart | Cause | Fix |
|---|---|---|
| The app's process | The new server starts on its default camera. The page restored only the duty limits, and only once, even if that request failed. | Each poll compares the phone's subscription with the fan's choice, and a restart counts as handled only after both requests succeed. |
| The demo's protocol switch | The fan server does not restart, so the page cannot notice. The emulated phone beneath it restarts, and the scenario's simulated fan subscribes it to the first camera. It also lost its refusal of head duty. | The embedded phone applies the app's settings again. |

A camera counts as ended after 30 s of silence, so a pulled cable on the main camera moves the whole arena to the second one. The first version left them there. The page now keeps the fan's choice apart from the subscription, and returns when that camera has video again.

## "Last 10 seconds" after a camera switch

The phone has under a second of the new camera, and the origin saved ten.

| Option | Verdict |
|---|---|
| Disable the button for 10 s | Fans switch to the goal camera in order to press it. |
| Replay what was on screen, across cameras | It matches no clip that the origin can save. |
| Recover the segments with `requestSegments` | Needs no origin, but always fetches the top rendition, at the channel's busiest moment. |
| **Ask for the cut, and play that clip** | Uses the renditions and the sharing of replays. It costs a round trip and the entry's way over the radio. |

The phone's own copy still plays at once when it has ten gapless seconds. The request names the segment on screen, so both end at the same frame. If the origin fails, the short copy plays under a title that gives its length.

On real processes (three replicas, two edges, one phone on loopback multicast, load average 40), the tap took 93, 110 and 133 ms to moving video from the phone's copy, and 2.4, 3.4 and 4.0 s through the cut. We did not trace how that time divides.

Merged cuts grow while fans watch them. A download keeps the range that it was opened with and matches segments by identifier, not by index. Before, any new entry for the name, even a new title, ended the replay.

## An upload's result after a reload

The origin could list a fan's own submissions, but a file that fails in the transcoder never becomes one, and the page would wait for ever. The phone's proxy outlives the page and sees every answer, so it keeps the last eight under an identifier that the page stores before it sends. Only a restart of the app during the upload still loses the answer, and the page says so.

## A live share that loses its replica

The page used to open a new feed, which needed approval again, and a silent replica ended the share: the proxy waited 30 s while the page gave up after 15 s of backlog. Pieces now time out after 5 s, and the page answers 412 with a new recording under the same name. In one run each on the same processes, it was sending again 1.9 s after a SIGKILL of the feed's replica and 6.2 s after a SIGSTOP, and its viewer's picture returned without a tap.

## The list

Three requests, one per rank, replace the single paged list, because a hundred official replays would otherwise bury every fan's cut. Filtering one sorted set took 11 ms for an empty rank at 50,000 clips (load 29). With a set per rank it takes 3 ms, against 2 to 4 ms at 5,000 (load 64).

## Landscape

Scrolling the picture back into view on each return to live would have repaired three paths and left Again and Slow off screen. The picture now has a column of its own, and no path scrolls. On a 780 x 390 screen it is 500 px wide instead of 693; the full-screen button remains.

## HLS parts

`PART-TARGET` was the longest segment of the window, and the tags vanished above 1 s. HLS requires each part to be 85 to 100 % of the target, and Apple's players are reported to fail when the target changes.

| Option | Verdict |
|---|---|
| Keep the tags, with a target of 2 s | The earlier 200 ms parts break the 85 % rule. |
| List long segments without parts | The preload hint names a resource that never appears, and 100 and 500 ms cameras remain wrong. |
| Split segments as they enter the playlist | The page's buffer estimate would see ten arrivals at once, and every phone would pay for the copy. |
| **Slice 200 ms intervals on request** | One target for every camera. Only HLS players pay. A camera with 100 ms segments loses 100 ms in them. |

`PART-HOLD-BACK` still follows the longest segment, because its parts arrive together. Apple's players are untested.
