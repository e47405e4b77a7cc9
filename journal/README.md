# Journal

One file per design decision: the problem, the options with their numbers, and what failed. [Status](status.md) has each open target and its
latest figure. [bugs/](bugs/) has one note per bug, named by its symptom. Figures here date from their entry; the [manual](../README.md#manual) has the current ones.

## Airtime and the radio

- [Airtime in the bowl: fixed turns from the venue map](airtime-schedule.md)
- [Every frame in a turn or within one budget](turns-and-budget.md)
- [The turn clock on a slow tower](turn-clock.md)
- [Scheduling from measured delivery](measured-scheduler.md)
- [Which phone the rate serves](rate-selection.md)
- [Planning for the measured path loss](path-loss-plans.md)
- [Zones that split and merge, and a tower estimate that collapsed](zone-stability.md)
- [Clusters that are absent, or that watch something else](uneven-demand.md)
- [A radio that selects each frame's rate](injection-radio.md)
- [One long frame instead of an aggregate](long-frames.md)
- [A radio controller with an airtime budget](radio-controller.md)
- [Slots as staggered lanes, chosen by a coverage model](slot-planner.md)
- [The capacity under spatial reuse](reuse-capacity.md)
- [Full transmissions, and what a segment really costs](full-frames.md)
- [Headroom in a bowl](bowl-headroom.md)
- [Why video froze at a goal](faults-at-a-goal.md)

## Bitrate and the tower

- [One rate controller on leading signals](rate-controller.md)
- [Choosing the rendition](rendition-choice.md)
- [Phones that the radio serves poorly](weak-phones.md)
- [Zones whose weak phones the controller did not see](unreached-phones.md)
- [The cost of the fixes to the relaying](relaying-costs.md)
- [Keeping the fan page off the tower](fan-page-tower-load.md)
- [One allocator by audience-weighted utility](utility-allocator.md)
- [The window, the tower's supply and the top-ups](top-ups.md)
- [The window and the top-ups in a full bowl](window-and-top-ups.md)
- [The bowl: model against product](bowl-ledger.md)
- [What the fixes of the tower's permits and the radio's capacity cost](radio-fixes-cost.md)

## Network coding

- [The codec kernel and elimination](codec-kernel.md)
- [Generation size](generation-size.md)
- [Unequal protection: separate or expanding windows](unequal-protection.md)
- [Block coding or a sliding window for 200 ms segments](sliding-window.md)
- [One code across segments](window-code.md)
- [Recovering a polluted generation](pollution-recovery.md)
- [Matching window symbols](window-matching.md)
- [Cheaper decoding, ranks and links](joint-decoding.md)

## Heads and failover

- [Head selection and failover: the edge appoints, the radio witnesses](head-selection.md)
- [Head leases: detection by radio and by the edge](head-leases.md)
- [Leases: renewals through the edge, and deputies](lease-renewals.md)
- [Lost substitutes, and the remaining failover misses](lost-substitutes.md)
- [Failover with scarce slots, batteries and radios](scarce-candidates.md)
- [Strong heads](strong-heads.md)
- [Clusters that split](walking.md)
- [The failover clock](failover-clock.md)
- [One roster instead of leases, deputies and substitutes](roster.md)

## Repair, replays and recovery

- [One acquisition ladder](acquisition-ladder.md)
- [Feedback and member relays under burst loss](feedback-and-member-relay.md)
- [Groups that the heads do not reach](remote-groups.md)
- [Recovery when live video fills the channel](recovery-under-load.md)
- [The start and the pace of replays](replay-start.md)
- [The start of a cached replay](cached-replay-start.md)
- [A popular replay is pushed once](clip-push.md)

## Time and playout

- [Match time, the timeline and late deadlines](match-time.md)
- [Playout by the signed timeline](timeline-playout.md)
- [Playout when the phone lacks the manifest or the time](playout-deadlines.md)
- [The default segment length](default-segment-length.md)
- [One deadline per segment](one-deadline-per-segment.md)

## Phones and the player

- [Client runtime](client-runtime.md)
- [Why the receive path was sometimes four times slower](receive-path.md)
- [A phone's memory, and the demo that starved after four minutes](phone-memory.md)
- [Leads about phones](phone-leads.md)
- [An HTTP server that an Android app can embed](player-http-server.md)
- [Playing at the live edge](live-edge-player.md)
- [Camera-to-screen delay and the HLS hand-off](hls-hand-off.md)
- [The fan page when things change under it](fan-page-states.md)
- [The Android app](android-app.md)
- [Packing finished segments](packed-segments.md)
- [The cost of a received frame, and batches](frame-batches.md)
- [HLS through camera pauses and format changes](hls-pauses-and-format-changes.md)
- [Changing a moment's angle on the page](moment-angles-on-the-page.md)
- [An Android library with a club's branding](android-library.md)

## Cameras and media

- [Self-contained segments and an append-only layer format](segment-format.md)
- [One ingest pipeline, with the timeline in Java](ingest-pipeline.md)
- [Pipelined ingest of short segments and renditions](pipelined-ingest.md)
- [Leads about ingest that are no bugs](ingest-leads.md)
- [Normalising fans' uploads](upload-normalisation.md)
- [What a camera or an upload may control](untrusted-inputs.md)
- [Restarting the decoder without the connection](decoder-restarts.md)
- [Saving all of a recording, or failing](recording-completeness.md)
- [Only proof deletes spooled video](withheld-video.md)
- [The origin finds dropped video in capture times](dropped-video.md)
- [Uploads are stored first, and transcoded after approval](uploads-stored-first.md)
- [Track changes in live HLS, RTP and MPEG-PS](live-track-changes.md)
- [Picture per bit](picture-per-bit.md)
- [Publishers state capture times and discontinuities](stated-capture-times.md)
- [Who decides about an upload](upload-decisions.md)

## Origin and edges

- [Replicating video with Raft](origin-replication.md)
- [Replicas that lose data](origin-recovery.md)
- [The origin under overload](origin-overload.md)
- [Speed of the origin's commands and endpoints](origin-api-speed.md)
- [Checks of the origin's fixes](origin-checks.md)
- [What the origin's fixes cost a commit](commit-cost.md)
- [Linearizable requests](linearizable-requests.md)
- [Threads and writes in the edge](edge-threads.md)
- [Fans' recordings are blobs of the log](recordings-in-the-log.md)
- [A crowd on real servers](crowd-load.md)
- [Phones at a busy edge](edge-selection.md)
- [Sixteen cameras for 200 edges](origin-fan-out.md)
- [Fans' cuts travel over the edge session](fan-cuts.md)
- [A compacted log beside the log](log-compaction.md)
- [A crowd on several hosts](crowd-on-several-hosts.md)
- [100,000 sessions on several hosts](crowd-on-hosts.md)
- [An overloaded enrolment](enrolment-admission.md)
- [Collecting files without an entry](blob-collection.md)

## Access

- [Encryption, and how keys reach 40,000 phones](content-keys.md)
- [Tickets for one match, and revoking tickets and signing keys](tickets-and-revocation.md)
- [Authentication and TLS between processes](transport-security.md)
- [Which seats have tickets](seat-register.md)
- [Operators' accounts](operator-accounts.md)

## Operating a venue

- [Dashboard health and actions](dashboard-health.md)
- [In and out points, merged cuts, and the end of a camera](replay-editing.md)
- [The dashboard's replay editor](replay-editor.md)
- [Export, tickets, backups and the fans' port](season-operations.md)
- [The venue planner](venue-planner.md)
- [Moments](moments.md)
- [The match report](match-report.md)
- [The radios and shapes that `plan` simulates](plan-radios.md)

## The emulator

- [The virtual-time driver](virtual-time-driver.md)
- [Scheduling the tasks of a window](window-executor.md)
- [Coefficient-only phones](coefficient-only.md)
- [An exact interference field for 40,000 phones](channel-speed.md)
- [Agreement with ns-3](channel-calibration.md)
- [Real-time emulation](real-time-emulation.md)
- [What the harness may believe](harness-measurements.md)
- [Checking and scoring a history](history-scoring.md)
- [Baselines](baselines.md)
- [Where the time goes](time-budget.md)
- [The simulator's serial phase](serial-phase.md)
- [Less inlining for simulations](jit-inlining.md)

## Tests and measurements

- [The baseline commit](baseline.md)
- [The round against da272c7e](release-comparison.md)
- [Figures of earlier commits](earlier-figures.md)
- [The random fault campaign](fault-campaign.md)
- [The operating envelope](operating-envelope.md)
- [Fuzzing parsers and state machines](fuzzing.md)
- [Protocol unit tests and review](protocol-tests.md)
- [Tests that became weaker after da272c7e](test-review.md)
- [Independent promise check](promise-check.md)
- [The promise check at 03d91a99](promise-check-03d91a99.md)
- [Timings on an idle machine](quiet-machine-timings.md)
- [Runs on separate machines](multi-machine-runs.md)
- [The goal rush in real time](goal-rush-in-real-time.md)
- [An independent test of the fixes](independent-test-of-fixes.md)
- [The promise check after the redesign](promise-check-goal.md)
- [The causes of the promise check's violations](promise-check-traced.md)

## Code and build

- [Packages for the phone and the edge](module-layout.md)
- [The demo on two cores, and the build](demo-and-build.md)
