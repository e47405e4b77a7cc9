# The promise check after the redesign

The allocator, pushed replays, fans' cuts, the roster, edge subscriptions and the compacted log replaced code behind all four promises.
Their check was written from the brief and the manual, by someone who wrote none of them. [promise-check.md](promise-check.md) has the method.

**No run showed a wrong byte, a missing or reordered outcome, or lost acknowledged data. Three wrong answers or silent losses were found, and are fixed.
Only `match` passed outright: each run of `goal` and `processes` has violations, which [Open](#open) lists.**

## The part `goal`

The earlier parts have one camera, and none of the features of a goal. `promise-check/run goal` runs three origins, two edges, four cameras and 16 phones at 20 % loss.
No phone stays on the fourth camera, and one changes cameras every 7 s. Each of 15 goals has a moment, a cut from every phone, an upload that all phones play, and one of these faults:

| Target | Faults |
|---|---|
| Origins | Kill, pause, cuts from peers and from edges; empty and old disks; a majority on old data; all three at once |
| Compacted log | Truncated, deleted, and newer than the log |
| Edges | Kill of one and of both, pause, cuts from phones and from origins; an old disk before the second report |
| Publishers | Kill, pause, cut; old and empty spools |
| Phones | Up to three heads killed, paused or cut; a return after 59 s with an empty cache; a revocation |

Fans' cameras, accounts and tickets change throughout. The checker detected all 30 mutations of the record.

| Promise | Rule |
|---|---|
| Integrity, durability, playout | The rules of `processes`, per camera. A clip's segments have the source's hashes, in order, and change their rendition only at key frames. |
| Failover | Timed in two goals with healthy servers |
| Requests | Each ends with its video, or with a withdrawal that took place. |
| Moments | One key gives one clip, equal on all replicas. Each camera is an angle within 250 ms of the instant, or is named as omitted. |
| Fans' cuts | A result within 10 s; a saved cut is on all replicas and holds the 10 s. |
| Uploads, fans' cameras | Acknowledged pieces stay, and every accepted frame is on all replicas. Phones get an upload's frames in order. |
| Accounts, tickets | A change holds on any replica at once, and each change of an account is in the audit log once. A revoked phone gets no video after 52 s. |
| Match report | Each camera's time is what phones played, within 3 s and what killed phones could not report. A lost record is named. |

## Runs

Each had six or seven vCPUs of a machine whose other vCPUs and disk were busy.

| Part | Commit | Faults | Scored outcomes | Slowest failover | Violations |
|---|---|---|---|---|---|
| `goal`, 14 goals | 98d618df | 43 | 18,282 | Not timed | Findings 1 and 2; 2 late skips |
| `goal`, 14 goals | 98d618df | 43 | 18,159 | Not timed | Findings 1 and 2 |
| `goal` | 18aff8f0 | 47 | 20,387 | 245 ms | 1 late skip |
| `processes-200` | 98d618df | 72 | 15,922 | 414 ms | 1 `match-time` |
| `processes-2000` | 18aff8f0 | 79 | 1,887 | 414 ms | 1 `premature-skip`, 16 `lost-future` |
| `match` | 98d618df | 21 | 673 | Not timed | None |

`scripts/rehearse` passed at 98d618df. `examples/save-stream` of da272c7e compiled unchanged and saved 116 segments; with that release's library it gets `UNSUPPORTED_VERSION`.

## Findings

| | Effect | Fixed by | Checked again |
|---|---|---|---|
| 1 | After a change of camera, the report counted the first segments under the previous camera, at its segment duration: 52 s for 27 s played. | 98022539 | `goal`, and ten changes without faults |
| 2 | A fan's cut lacked up to 0.8 s of its 10 s, because rounding its end moved its start. | bb3ad16f | `goal` |
| 3 | Live HLS did not repeat an interrupted download. `status` omitted that loss, damaged segments, and a segment missing before a discontinuity. A restarted media sequence cost 21 s. | 10ff744c | Nine cases with numbered frames |

Changes of codec, PID, clock and init segment in live HLS, and of codec in RTP, kept every frame.
The withheld video of a fan's camera (a56a447c) survived emptying each replica in turn, and the leader's crash during `spool publish`: each of 360 frames was saved once.

## Open

[The next check](promise-check-traced.md) traced these.

- **Three skips came 126 to 321 ms after their deadline**, each within seconds of an edge's return. The operating system had not stalled those phones' processes, but their protocol threads may have lacked a core or waited for the disk. Not traced, and not repeated on an idle host.
- One deadline was 160 ms later than the acknowledgement plus the playout delay, while 22 JVMs started. The origin predicts the time of publication, and the manual allows one sync of error.
- A phone that resumed from a pause 1 s into an outage of the origin skipped a segment that was published 5 s later. All phones skipped one that was captured 4 s later, while all servers restarted with wrong clocks.
  The [conditions](../docs/promises.md#conditions) allow both, because those phones had no timeline. The rules `premature-skip` and `lost-future` do not, and are unchanged.
- After that restart, spooled segments had estimated capture times up to 4 s before the last saved one. With correct clocks on the origins, they did not, and moments before the outage kept their video.

## Changed rules

- Match time was converted by the fastest acknowledgement. Deadlines are now predicted, so one slow sync moved all nearby deadlines, and seven punctual outcomes appeared late. The conversion now takes the first decile.
  Taking the shortest time from capture to acknowledgement failed: in a backlog it is seconds.
- A tolerated fault no longer counts segments that were numbered after all servers had stopped, whose estimated capture times fell into it. The minimum count for the fault's duration remains.

## Not covered

`simulate`, `slice` and `emulate`; more than 16 phones, one block or one host; broadcast storms and feedback implosion; an edge that loses its disk during a goal;
stopped cameras, key rotation and restores during a goal; full or slow disks and power loss; the pages in a browser; data of earlier releases.
No rule requires that a replay is pushed rather than requested, or starts in time, so the runs do not show which of the two paths carried it.
