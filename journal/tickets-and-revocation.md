# Tickets for one match, and revoking tickets and signing keys

## Problem

A ticket was valid until the venue's secret changed. After `rotate-key` and `match new`, running phones held a chain that had retired
the pinned key, and skipped everything. A replaced key could still sign backdated records.

## Tickets

| Question | Rejected | Chosen |
|---|---|---|
| What do existing tokens mean? | Binding all tickets to a match: the manual promised that they last, and `keygen` runs before any match id exists. | They are season tickets. `ticket issue` asks the running origin for match tickets, so those cannot be issued before their match is started. |
| How does an edge tell the kinds apart? | Trying both MACs: a forwarded key request has no authenticator to try. | Match tickets have identifiers from 10^9. |
| What is stored? | Issued tickets: 400,000 log records. | Only a count of revocations per identifier, which is part of the MAC. A replacement is the next count, and the token keeps its form. |
| How do edges learn of revocations? | Signed records: phones do not need them. | With the content key, in one feed message, so no edge has a new key without the revocations before it. |

Three replicas with TLS, 4,000 blocks, three runs each at loads of 28 and 55. Starting a command takes 1.1 to 2.3 s of each figure.

| Command | 40,000 seats | 400,000 seats |
|---|---|---|
| `keygen --seats` | 2.0-3.6 s | 6.5-10.2 s |
| `ticket issue` | 2.8-4.3 s | 7.7-11.6 s |
| `ticket revoke --seats`, all of them (one run per load) | 2.9-3.2 s | 8.7-10.0 s |

Half of `keygen`'s CPU time is HMAC, because short commands run without the optimising compiler and its SHA intrinsic (7 us against 1.8). That compiler
took 400,000 seats from 9.1 to 7.3 s, but 40,000 from 2.5 to 3.2 s, so the HMACs run on all cores instead; the load hid that gain. A log with 1,000,000 revocations caused no election when an edge restarted.

## Matches and signing keys

A key chain belongs to one match. The radio cannot say which match is current: a replay is as well signed as the truth, a restored match has an older
directory, and a leaked key can invent one. So the grant names the match. It is authenticated by the ticket, not by a signing key. Only a phone without
a grant follows the newest directory.

Every rotation revokes; a separate `--revoke` would have left the unsafe case as the default. The price is that the origin signs stored directories,
clip entries and manifests again, and that edges and heads replace their copies.

A thief can also rotate first, and phones keep the first successor. The options were:

- Put the current public key into the grant. A compromised edge could then forge video.
- Put a hash of that key into it. The thief chains his own key in between, with a date that never expires.
- **Put a hash of all rotation records into it.** An edge can then void a chain, but cannot introduce a key.

Clip entries that were forged before the rotation stay on the phones that took them. Clearing every catalogue would cost up to 64 records for each of 40,000 phones.
