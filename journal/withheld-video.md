# Only proof deletes spooled video

## Problem

The leader reduced every capture to one match time, and acted on it. For a run that never reached the origin, that time came from wall clocks. On real processes, `publish --drain` deleted
30 of 30 segments after an outage of 13 hours and after a step of the origins' clocks, and a publisher's clock that was 60 s fast published a stop's video. Two earlier fixes had each corrected the estimate for one more case.

Reading every use of that time showed further paths:

| Path | Result |
|---|---|
| A saved segment's estimated time counted as proof against another spool | Exact video was deleted. |
| A segment's key frame was refused on an estimate | The rest of its group of pictures was deleted. |
| The first probe after a jump of match time was converted with the old offset | One segment was judged on a wrong time. |
| A spool missed `match new` | The previous match's video was published. |

## Options

| Option | Outcome |
|---|---|
| Correct the estimate further | Kept only for numbering, and to decide whether to ask: a jump may now have a negative size, so the 13-hour case is saved unaided. No correction can tell a stepped clock from an old spool. |
| Withhold every estimate | Not built. Each publisher that restarts during an outage would need an operator, and the spools of earlier releases would no longer drain. |
| Bound the capture by the last match time that the publisher read | Not built. That needs a new file, and is not comparable across a jump. |
| Bound it by the commit receipt | Chosen. The spool already stores it, it names the match, and log indexes need no clock. |

Each chunk stores its receipt's match id and log index. A stop that ended at a later index may overlap it. `ClockJumps` returns an estimate, whether it is exact, and a proven upper bound, and `AdmissionPolicy` discards only on proof.
A standby whose capture has an upper bound waits until the other publisher's video passes it; otherwise two publishers that start before the origin would always need an operator.

The count of withheld segments was first kept in each replica's memory. Its test failed when the restarted leader was elected again, so the count is now in the log, and `spool forget` clears that of a lost spool.

The default spool lies beside the venue file. With the default `venue.json` that is the old path, so `match new spool/live` keeps working, and two venues on one host do not share a spool, as they would in a per-user directory.

## Fans' cameras

A feed has only arrival times. Its host dropped each chunk that an estimate placed in a stop, and the leader discarded each that arrived during one, although a slow uplink delivers older video.
The host now gives such a chunk the log index 0 as its receipt, so the leader's rule for estimates withholds it, also after a restart, and the spool's format stays.
The recording's start would bound the capture from below and spare the operator a decision for video well inside a stop, but nothing makes a client start its recording after the request.

The withheld files first stayed in the host's spool, although the fan's pieces had been confirmed as replicated, and `Finish` deleted those. One lost disk, or a restore, lost the video.
The host now commits each file as a blob of the log, under its segment's token, before the checkpoint passes it or the recording is finished. `spool publish` downloads them into a temporary spool.
Keeping the recording instead would need no new entry, but a second transcoding, and up to 1 GiB for one withheld segment.

## Suspended hosts

The monotonic clock stops while a host is suspended, so a run dated every earlier capture too late by the suspend, and called that exact. It published a stop's video, or deleted
video because of a later stop. Reading the code showed the opposite error too: a capture after the resume, before the next contact, used the old offset and was dated too early.

`SuspendLog` notices that the wall clock has advanced against the monotonic clock. Earlier captures then count as those of an earlier run, and the offset to match time is measured again.
Linux's `CLOCK_BOOTTIME` would keep them exact, but Java cannot read it, and it misses a paused virtual machine. Treating every capture before the first contact as an estimate needs no clock,
but would withhold the first segment of each new spool after any stop.

Under load, a test then saved video of a stop. Two causes each got a failing test, and it is not known which one that run met. A follower can be current up to 100 ms before its first ping, and then dated a recording by its own clock.
And the estimate began when the transcoder returned its first chunk, not when the first piece arrived.

## Costs and limits

- A chunk has 12 more bytes in the spool, and a saved segment one more in the log.
- Spools of earlier releases have no receipt per chunk, so any stop of the match withholds their estimated segments.
- An estimate that nothing contradicts is still saved. If it is wrong, older video follows another publisher's newer video.
- Exact times include the drift of the monotonic clock, up to 0.2 ms per second without contact.
- A forward step of the publisher's wall clock by 0.5 s counts as a suspend. A pause that stops both clocks is noticed only when the wall clock is corrected.
- A spool that never reached any origin is attributed to an earlier match only by its estimate, and only if `match new` ran on the leader's host.
