# Protocol unit tests and review

## Problem

The phone and edge had scenario tests and fuzz tests only. Scenarios do not say which contract broke, and the fuzzer checks only for exceptions, timer loops and wrong bytes.

## Design

Tests drive the public `Phone` and `Edge` on a hand-advanced clock (`protocol.testing`), because the package-private parts and their constants were still changing. A test injects frames into one phone or runs a small cluster. `TestPhone` compares every delivered byte with the source and checks segment order in every test. The fuzz tests use the same fixtures.

The radio has no collisions or airtime limit, and no test venue has enough blocks to be dense. Behaviour under contention is left to the emulator's scenarios.

Golden bytes were written from the format, not copied from the encoder's output. The CRC, HMAC, hashes and SplitMix64 vector come from Python, and the Ed25519 signature from OpenSSL.

## Defects

| Found by | Defect | Reproduction |
|---|---|---|
| Reading | A phone without a tower link skipped ahead during a camera pause and never played again. | 20 of 20 outcomes skipped |
| Reading | An edge kept the clip catalogue across matches. | The new match's first clip never arrived. |
| Reading | Forged beacons with false power moved phones to a distant block. | 8 of 8 phones moved. |
| Reading | A false failback dissolved the cluster at its preferred edge. | 5 of 5 heads removed |
| Reading | Data frames of unknown generations made listeners ask the tower. | 350 requests from one phone in 10 s |
| Reading | A mute head could be its own witness. | It stayed a head. |
| Reading | Leaving erased a failed head's penalty. | It was appointed again. |
| Reading | Malformed symbols counted as repair. | Heads sent less than the deficit. |
| Reading | One head's inflated symbol count set the redundancy. | The redundancy left its initial value. |
| Test | Polling for a vacancy starved the review of duty limits. | 4 of 5 heads kept a duty that they had declined. |
| Test | A cache entry truncated after verification threw from `onTimer`. | `MalformedMediaException` |

Each has a test that fails on the source of 199e43e and passes after the fixes of 3561cb3.

Reading also found four weaknesses that have no reproduction here: forged feedback can name many members (since limited for saved video), forged offers can capture the choice of relay, a forged cluster notice can make a cluster relay an unwatched stream of higher rank, and a replaced key can still sign backdated records.

## Do the tests detect faults?

Nine guards were disabled together: feedback suppression, the relay's name check, the wait for a clock bound, deletion of withdrawn uploads, the edge's pause detection, the per-phone byte budget, the downloader limit, the second accuser, and shedding. The test aimed at each guard failed, and no other phone or edge test did.

## Wrong guess

The planner was expected to fail on degenerate maps. It gave valid turns for all that were tried, including 4,096 blocks at one point. That case took 19 s on a heavily loaded machine, so the suite keeps 166 blocks at one point and 4,096 on a grid.
