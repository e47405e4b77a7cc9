# An overloaded channel looked like lost coverage

- **Found by:** Accounting for the air of four cameras on a stand.
- **Symptom:** After a cold start, members' relays, offers and records took 17 to 28 % of the air for 6 s with 350 phones.
- **Cause:** A phone judged its coverage by the share of its own stream that heads delivered. Under overload that is low everywhere, so phones asked members. Each named member then advertised the records of every stream.
- **Fix:** A phone with a tower link is also covered while heads' frames of any stream fill a fifth of its channel; a member beside heads could not bring more. A member advertises only the streams that it is asked for.
- **Result:** With the first change alone, members took 25 instead of 28 % from 2 to 4 s, and 3 instead of 16 % from 4 to 10 s. With the slow start and [its redundancy](../top-ups.md#the-cold-start), they take under 1 %.
- **Failed attempts:** Applied to phones without a tower link too, together with a stricter expiry of the served streams, it lowered the motion of `shadowed-members.json` from 0.989 to 0.94 to 0.96 on one seed. They have only members, so they keep the old test.
- **Test:** `CoverageTest.shouldAskMembersOnlyIfFewFramesOfAnyStreamArrive`, `MemberRelayTest.shouldAdvertiseOnlyTheRequestedStream`.
