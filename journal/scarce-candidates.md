# Failover with scarce slots, batteries and radios

## Problem

At e5569f2, 24 of the 45 failing seeds among 1 to 3,016 missed the 1 s failover. I printed the edge's heads,
candidates and downloader count at every tick for 20 of them. Without that trace I had blamed low batteries for
the known cases; the largest class was the tower budget.

| Seeds | Cause | Change |
|---|---|---|
| 1140, 1251, 1904, 2390, 2466, 2623, 2671, 2847 | No downloader slot was free. Dead heads hold theirs for a second, and the heads of a cluster that had returned to its own edge held theirs for six. | Slots leave with their cluster. A replacement may start without a slot. |
| 1811, 2986 | After a radio check, the edge polled unchecked members and took the first answer. | Checked radios rank first for 1.5 s. |
| 1419, 1954 | No check ran: false alarms had spent the allowance, or two distant blocks counted as spatial reuse. | Small checks cost less, and only plans above 16 slots skip them. |
| 2404, 2975 | The edge cycled through broken radios, 520 ms each. | A faulty head stays until an untried member exists. |
| 1161 | A 160 ms tower cut dropped the dismissal, and the next status came 10 s later. | A member's heartbeat repeats the dismissal. |
| 67, 349 | Only phones below 15 % battery were left. | They are the last resort. |
| 1260 | The edge crashed during a radio timeout, which then began again. | Adopted heads are probed at once. |
| 1151, 1868 | The measurement counted a dismissed head's last frames as a start. | It follows the edges' appointments; [reviewed independently](promise-check.md). |

The changes were measured together, so a row's gain is its seeds; `ScarceCandidateTest` has a case for most rows.

## Options

**No free slot.** A larger reserve would take slots from key-layer downloads, and an edge with 12 slots and five
heads has none to give. Exceeding the budget risks a 10 s collapse. A member already holds the recent video, so it
can repair and serve replays without a slot while its peers carry the stripes. The independent check measured the
cost: stripes reach such a head up to 1.7 s after the fault, with `full_share` still 1. A cluster's first head must
have a slot, because a failover without any supply would only be nominal.

**Low batteries.** Stopping the failover clock for them would have weakened the promise. Ignoring the limit would
have broken a fan's setting. The default limit fell to 1 % instead, with 15 % as a preference: 2 s of duty cost under
0.01 % of a battery. It also gives video to a block whose phones are all low, which had no head at all.

## Failures and wrong guesses

- Charging checks per participant ran 19 of them in 10 s on a jammed channel, against the test's limit of 8. A check
  after one that nobody passed now costs the full amount.
- Repeating a dismissal also marked the phone as silent again, so a lone head behind a second of queued video was not
  reappointed (seed 119, 1.2 s).
- I traced seeds 4880 and 5917 as regressions. The phone logged frames that never reached the air: it was a forger.
- With one working listener, a healthy phone often failed the check through a burst of loss (1419 again). Being
  unheard now needs two listeners.

## Left open

- The only candidate forges a head claim and withholds its video (1424, 1987, 4218, 4394, 4880, 5917, 5971). No
  protocol can pass, and the clock was left as specified.
- One vacancy collects two or three detection times, when candidates fail or recover one after another (3431, 5619,
  5887, 6000, 6327). Untried: a standby that hears the channel again could trigger a check at once.
- A forger repeats a mute head's address (2931, 1.06 s). That needs authenticated head frames.
