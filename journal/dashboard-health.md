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

## Actions

Every button already carried its clip's name. The fault was the layout: the next row moved under the pointer.

| Option | Verdict |
|---|---|
| Ignore clicks with `detail` above 1 | Kept, but misses slow second clicks and arrivals. |
| A confirmation for each action | Not built: it doubles the clicks, and operators confirm by habit. |
| Block buttons that a render added or moved, for 1 s | Chosen. Positions are compared around each render, so warnings that push the page down count too, and scrolling does not. |

The approval queue is oldest first, and the published list keeps its order under the pointer. Otherwise a
rush of fans' cuts would keep the buttons blocked.
