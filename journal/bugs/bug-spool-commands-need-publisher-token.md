# `spool publish` and `spool forget` failed on an operator's host

- **Found by:** The independent test a869-operator.
- **Symptom:** Both asked for `publisher.token`, which the manual does not give to that host.
- **Cause:** Both acted as a publisher on the message port.
- **Fix:** A replica does that now, behind two routes for admins. A publisher's host can still forget a spool with its own token.
- **Test:** `SpoolCommandTest` runs them with one token each.
- **Cost:** A fan camera's saved segments are printed at the end, not one by one.
