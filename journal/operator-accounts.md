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

## Restores

A backup lacks the removals that followed it, so a restore onto fresh disks revived those accounts.

| Option | Verdict |
|---|---|
| Void all accounts | Safe, but every operator and feed needs a new token during a recovery. |
| Trust a directory that `match new` has left | It proves nothing: its host may have been down when the account was removed, and that host is the likeliest to survive. |
| Suspend all until an admin confirms them | Chosen. One command, and the tokens stay. |

A revision that only rises keeps copies mergeable; odd means suspended. Each replica derives the suspensions from the restore's entry, and treats them as carried state,
so no request passes before the log has them. `match new` derives them too, for a directory that was restored and never started.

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
