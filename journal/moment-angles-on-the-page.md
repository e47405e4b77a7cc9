# Changing a moment's angle on the page

## Problem

Each angle is a clip with its own download. A fan who taps another one expects the same instant, but the phone may not have that angle yet.

| Option | Verdict |
|---|---|
| Download all angles when the moment opens | Up to 16 times the airtime just after a goal, for angles that most fans never choose |
| Keep playing the old angle until the new one has caught up | The fan misses the very seconds for which they changed. |
| **Hold the picture, and continue at the instant of the tap** | Chosen. The first two were not built. |

One video element plays all angles; a canvas covers it with the last frame until the seek has finished.

## Measurement

One origin, one edge and one phone on loopback, three cameras at 0.5 Mbit/s, a moment of 12 s, three loaded cores, one run. At 5 s into the moment, a change took 489 and 230 ms to an angle that the phone had to download, and 94 to 148 ms in four changes to one that it had. The position differed by at most 2 ms. A crowded channel was not measured.

## The tile's picture

The phone has the in point only of the camera that it was playing, and only for 24 s. Otherwise it now uses a retained live key frame from within the replay. A phone that received none of the moment shows the logo: a JPEG for every phone would load the tower more than the replay does (`fan-page-tower-load.md`).

## The offer

Catalogue entries carry no time of publication. The page offers a moment that is newer than every official replay that it has listed, once it has shown a picture, because a phone receives its backlog when it enrols. Comparing with fans' cuts too would drop the offer whenever one overtook the moment on the radio. A phone that wakes is offered the newest moment that it missed.
