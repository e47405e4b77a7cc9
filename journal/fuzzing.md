# Fuzzing parsers and state machines

## Problem

Any phone can put any bytes on the radio or send them to an edge. Random bytes almost never pass the
frame checksum, and a message that parses does harm only to a node in the right state.

## Design

`WireFuzzTest` appends a valid checksum and checks that whatever parses also survives a round trip.
`StateMachineFuzzTest` runs a whole small match (one edge, seven phones, 40 % loss, three live segments
and a clip). The fuzzer's input is a list of mutations, applied to copies of real messages in flight. A
run fails on an exception, a timer livelock, wrong bytes or a wrong order.

## Results

| Target | Time | Executions | Findings |
|---|---|---|---|
| Frames, tower messages, signed records | 61 s | 7,349,688 | 1 |
| Scenario parser | 91 s | 644,377 | 0 |
| History reader and checkers | 91 s | 598,138 | 0 |
| Match with mutated radio / uplink / downlink, Jazzer | 91 s each | 287 / 1,237 / 117 | 0 |
| The same three with random input and no instrumentation | 50 s in all | 1,905 | 0 |

The finding: `WireReader.readString` accepted malformed UTF-8. Each bad byte became U+FFFD, so a string
of at most 255 bytes grew to 339 and `WireWriter.writeString` threw. The reader now rejects it.

Wrong guess: that coverage guidance would pay for itself on whole matches. On a loaded machine it ran 1
to 14 matches per second, against 38 without instrumentation, which is too few for guidance to matter.
These counts are therefore weak evidence, although one match carries up to 512 mutations. In the random
runs, mutated radio and uplink messages cost no segment (13,335 of 13,335 full in each case). Mutated
downlink messages cost 13 %; a phone trusts its edge for time and roles, but not for content.
