# Dashboard health and actions

## Problem

The dashboard showed "100 %" and "Healthy" with all streams stopped, with a dead camera, and while flooding
after a key rotation. It was also "Healthy" at 0 % and with a saturated tower. Three causes: the problem list
looked only at servers and airtime; the demo counted each phone's latest outcome, however old; and a poll had
the 40 s timeout of an action. The baselines' edge also never forwarded key rotations, so their phones played
nothing after one.

## Where the window lives

| Option | Verdict |
|---|---|
| The dashboard subtracts counters, as before | `status` makes one request, so it would need a 15 s wait or its own rules. |
| Each edge keeps 15 s of samples and reports shares | Chosen. One request is enough, the edge's metrics use the same figures, and a restarted dashboard is right at once. |
| The demo uses the emulator's true outcomes | Reacts faster, but is a second code path that hid the fault. Only the seat map still uses them, and they expire after 5 s. The baselines now report outcomes. |

Shares are weighted by viewers, not by phone-segments. A stream without video produces no outcomes, so its
viewers would vanish from a count of outcomes; and 200 ms segments would outweigh 2 s ones tenfold.

Absence of reports needed its own rules, because a phone that cannot verify anything reports neither play nor
skip, and one without a tower reports nothing. A viewer is unreported after 15 s of *published* video, so that
a camera pause does not count. Once the edge drops such phones, only the sector's 5-minute peak shows the loss.

One lying phone could report 255 skips per message. A stream's count now accepts one outcome per phone and
published segment. The per-block counts are not bounded: a liar can still raise the warning for its own block.

An empty venue is "Idle" with exit code 0, so that `status` can check an installation before any camera runs.
The thresholds (99 %, 90 %, 5 %, a quarter) are judgements; no real crowd has tested them.

## Second round: what was still wrong

| Wrong statement | Cause | Change |
|---|---|---|
| "Healthy, 100 %" while 32 of 40 fans wait on a stopped stream | A phone reported stream 0 once its stream stopped, so the edge forgot the viewer. A test even asserted that. | The playback report names the subscribed stream. The scheduler's field is unchanged. |
| A slow tower shown as a full channel | One demand figure, over the smaller of both capacities | Two figures. Only the larger is named, because symbols that queue in the tower also look like radio loss. |
| Amber with both edges down | One level of problem | Outages are red. So is any state in which most viewers lack moving video. |
| A lost majority out of sight | Symptoms came first, in a box of three lines | Causes first; servers with one problem share a line. |
| "Idle" while an edge returns | A new edge knows neither viewers nor outcomes | "Connecting" for its first 15 s, and while viewers have not reported. |
| Stale capacity | The page read the venue file once | Edges report the capacity that they run with, and the page reloads the venue when its server restarts. |

The played bitrate could have come from the rendition that the edge schedules, without a wire change. That is what is
sent, not what plays: a phone on a lower rendition or a still would count in full. Phones therefore report their played
bytes, four more bytes every 10 s. The edge caps them at the largest published segment, so a liar cannot inflate the mean beyond that.

Left open: an edge that restarts forgets its sector's peak, so phones that never return show as "Idle" after 15 s.

## Actions

Every button already carried its clip's name. The fault was the layout: the next row moved under the pointer.

| Option | Verdict |
|---|---|
| Ignore clicks with `detail` above 1 | Kept, but misses slow second clicks and arrivals. |
| A confirmation for each action | Not built: it doubles the clicks, and operators confirm by habit. |
| Block buttons that a render added or moved, for 1 s | Chosen. Positions are compared around each render, so warnings that push the page down count too, and scrolling does not. |

The approval queue is oldest first, and the published list keeps its order under the pointer. Otherwise a
rush of fans' cuts would keep the buttons blocked.
