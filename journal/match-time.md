# Match time, the timeline and late deadlines

## Problem

At 6b7445c every server used its wall clock. A leader that was 600 s ahead for 4 s pushed all later
deadlines ten minutes out, because deadlines must increase. The deadline was signed before the
commit, so a slow commit or a failover used up the playout delay. Segment numbers were consecutive,
so a phone that skipped through a camera pause lost as much video afterwards.

## The clock

| Option | Verdict |
|---|---|
| Median of the replicas' wall clocks | Rejected without building it: no help for one replica or a shared bad NTP source. |
| Monotonic, resuming at the last committed time | Rejected: time stands still during an outage, but the phones' clocks do not. They would skip as many future numbers as the outage lasted. |
| Monotonic, resuming from witnesses, else at a horizon | Built. |

Edges, publishers and followers all run `MatchClock` against the leader, so any survivor of a full
restart can return the time. Without one, the leader resumes 10 minutes after the last entry. A
forward jump costs only a gap in the numbers, whereas falling behind costs video, so the horizon is
longer than a reboot. It needs one entry per 2 minutes on an idle origin. An outage of all servers
that exceeds 8 minutes still leaves the time behind surviving phones.

Measured:

- Virtual time, 100 ppm of drift, nine of ten heartbeats delayed by up to 40 ms: the edge stays
  within 0.5 ms (`MatchTimeTest`). Six failovers to replicas with wrong clocks move it by under 1 ms.
- Real processes under libfaketime, the leader at +600 s for about 5 s and an edge at -3 s: 200 of 200
  segments with consecutive numbers, deadlines 2,014 to 2,176 ms after capture, and `status` named both.

Wrong guesses:

- I accepted witnesses only during the first 5 s of a replica's clock. Campaign seed 417 then signed
  a timeline 1.7 s before an earlier one. Every ping now pushes a follower's clock forward, so the next
  leader's majority has seen each signed time, and the window reopens with each term.
- The wait for a witness was 1 s from the process's start. Replaying 864,000 entries blocks a replica
  for over 10 s, so it jumped at once. It now counts ten pings as leader.
- A sample that contradicted the estimate replaced it. A reply delayed by 400 ms could then move an edge
  by 200 ms to correct 2 ms. It now moves only to the nearest offset that the sample allows.

## Who may sign a timeline

A lease would need the followers never to vote early, also after a restart. Instead the timeline
carries the send time of a ping that a follower answered in the same term. Any later leader is elected
after that answer, so it publishes after that time, whatever the clocks do. This costs one round trip
of age, 2 ms in the simulator.

## Deadlines

Committing the deadline cannot work: the next leader does not know whether its predecessor published a
committed segment, and a second commit for the deadline is as slow as the first. The log now holds only
the hashes. The leader signs after the commit, tells the followers, and records the deadline in its next
entry. With fsyncs of 5, 300 and 900 ms, and with the leader crashing at each millisecond of a commit,
every segment reached the edge with at least 1,990 of 2,000 ms left, and none got a second deadline
(`TimelineTest`). A second, later deadline remains possible if the leader loses both followers between
the commit and the notice, or all replicas restart within 250 ms of a publication.

Unsigned entries also made the upgrade simple: manifests of any age are signed when they are read.

## Numbers

A number is a slot on a fixed grid. I considered moving the grid to each restarted camera, which gives
tighter bounds, but a phone that hears nothing would accumulate the shifts. The publisher converts capture
times to match time itself; with ages, a paused leader would have seen a late camera and left a gap.

A camera that is early moves the grid earlier. Extending deadlines instead would keep every old bound,
but a file published faster than real time would get deadlines hours away. A segment that a failing camera
cuts short is held until its interval ends instead, which delays only that segment.

## Reaching the leader through a follower

The follower could have served edges from its own log, but generations precede the log, and publishers
need the leader anyway. It tunnels both kinds of client instead, with one copy per follower. With the
link cut in either or both directions, and then the relay's too, the edge's timeline stayed under 400 ms
old and a publisher's segments under 700 ms late.

## Witnesses report lower bounds

A leader first accepted a witness only if it was over 100 ms ahead. An estimate can be ahead of the truth, so taking every higher one
would have pushed match time forward at each change of leader. The price was an error of up to 100 ms in either direction, which real
processes reached with cold JVMs ([finding 40](promise-check.md#the-real-time-parts-on-twelve-cores)).

Since 7015692d, each clock also keeps the lower bound that its round trips prove, and reports only that. A leader takes the highest, and on
its election gives up all but 5 ms of what its own estimate has above its bound. In `MatchTimeTest`, three restarts with witnesses that are
delayed by 80 ms lose at most 6 ms, and a leader whose requests took 160 ms is at most 5 ms ahead.
