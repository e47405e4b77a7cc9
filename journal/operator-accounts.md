# Operators' accounts

## Problem

Every person and every data feed held `admin.token`, which also rotates keys and issues tickets, and nothing
recorded who had withdrawn a replay. No option below was measured; they differ in what can go wrong.

## Where accounts live

| Option | Verdict |
|---|---|
| A file in the key directory | Survives matches, but a removal needs a copy and a restart on each host, and replicas disagree meanwhile. |
| Signed tokens without state | A removal needs a replicated list anyway. |
| The log, carried into the next match like revoked season tickets | Chosen. The read barrier already waits until a majority's carried state is in the log. |

Each replica carries what it had seen, and may have lagged. So an account is keyed by its token's hash, and its only
change is its removal: copies then merge in any order, and a removal always wins. Keying by name with a version
fails after a restore, which repeats versions. The price is that a role cannot change, removed accounts stay
for good, and an addition that never committed can be carried as an account whose token nobody has.

A backup that is restored where no later directory survives revives the accounts that were removed after it. Voiding
all accounts at a restore would prevent that, but would lock out every operator and feed during a recovery.

## The audit log

The note is part of the change's log entry, so neither exists without the other. The router sets the operator on the
request's thread, and every command from that thread carries it. Passing it through each handler was rejected,
because a new route that forgot it would go unrecorded. For the same reason a route without a listed role needs an admin.

The leader checks the account again when it plans the command, because a moment can wait for a minute. A fan's camera
is ended by its host's own thread, so the operator's request gets an entry of its own.

## The dashboard

Its proxy forwards the operator's token. For its own health figures it asks the origin on each request, and keeps the last
answer while the origin is down. It also repeats the question each second: otherwise an operator who was removed
and stayed silent could return during an outage.
