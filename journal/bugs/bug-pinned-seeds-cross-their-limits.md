# Three pinned simulations cross their limits after two required fixes

- **Trigger:** Two fixes changed the timing of every simulation, and no rule of the relaying: the [shared checksum](../long-frames.md) at 40 and 80 MHz, and the
  [further fsync](../one-deadline-per-segment.md) before a manifest.
- **Later:** With [the radio controller](../radio-controller.md), both envelope seeds and the quiet scene pass. Why seed 90817 does was not traced.
- **State then:** Not fixed. Each test keeps its seed, workload and limit. Only the broken assertion is expected to fail; the others still bind.

| Test | Limit | Now | What is known |
|---|---|---|---|
| `EnvelopeTest`, seed 297 | Motion 0.99 after the faults | 0.9892; 0.9948 at da272c7e | The checksum. A zone's rate changes at nearly every measurement, which blinds its controller. [Three attempts](../long-frames.md#envelope-seed-297-no-longer-recovers) gained nothing. |
| `EnvelopeTest`, seed 90817 | Failover within 1 s | 2,449 ms, for a head lost at 4.8 s | It passed with the checksum alone. Not traced, and no attempt. |
| `ScenarioTargetTest.longClip` | Clip start p95 of 2 s | 2,712 ms | About 40 % of the viewers complete the first segment 700 ms after the others. No attempt. |

`longClip` on seeds 1 to 4 gives 1,636, 1,580, 2,037 and 1,664 ms at da272c7e, and 2,712, 1,570, 2,055 and 1,712 ms now. So the release misses that limit too, on another seed.

The same shift moved two more results:

- `RelayFaultTest.headsThatPauseDuringAChangeOfEdge_areReplacedWithinOneSecond` was expected to fail and now passes, as do seeds 1 to 7 of its scenario. Its cause was not touched,
  so the known issue stays, without a failing test.
- A 6 Mbit/s radio whose camera resumes after a quiet scene has a motion share of 0.935, 1 and 1 on seeds 1 to 3; da272c7e has 1, 1 and 0.991. Not traced.

**Lesson.** These tests pin single seeds of a protocol that misses the same limits on a share of all seeds, so any change of timing draws again. The same kept the
batches of received frames from landing. Nothing was retuned or reseeded to pass. The fix is the redesign of the controller, the roster and the replays,
with tests over several seeds.

**After that redesign** (22d181c2), the three tests and the quiet scene pass, except seed 90817 (`sparseVenueRecoversInTime`), which passed with the new controller and fails again with the roster.
`headsThatPauseDuringAChangeOfEdge` has failed since the allocator, with two late heads before the roster and one after it, and is expected to fail again, as at da272c7e.

Both marks are removed since dbca700a: [the causes](bug-start-before-the-loss.md).
