# `status` blamed the connection of two connected replicas

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** Nothing was published, and the only advice was to make a majority reachable.
- **Cause:** A restarted replica had heard of the dead leader's last entry and refused every candidate. No message
  covered that.
- **Fix:** `status` names the absent replica and the remedies.
- **Test:** `LostReplicaTest.shouldNameTheAbsentReplicaWhoseLastEntryNoOtherHas`.
- **Cost:** None known; not measured.
