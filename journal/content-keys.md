# Encryption, and how keys reach 40,000 phones

## Problem

At 81c4eb3 anyone in radio range could watch. Relays must need no key, the hash promise must stay on the plaintext, and a
revoked ticket must stop within 60 s. Airtime is scarce: 400 clusters repeat every byte of a per-segment record five times a second.

## The cipher

| Option | Cost | Verdict |
|---|---|---|
| AES-GCM per generation or layer | 16 bytes each; signed hashes authenticate the bytes already | No |
| AES-CTR, nonce from the segment id alone | 0 bytes | Wrong. A leader announces generations before the commit, and its successor may give that number to other bytes. |
| The same with the Raft term | 4 bytes | A restored backup repeats terms. |
| AES-CTR under a key derived from the id and 48 random bits | 6 bytes per manifest | **Chosen**: a repeated number collides with probability 2^-48. |
| Store plaintext, encrypt when serving | Old matches would be encrypted too | No: signing a manifest again would need the file and its hashes. |

The manifest had room for two hashes of the ciphertext (64 bytes). Generation hashes cover it already, so they went. The match id
left the three frequent records and is only signed. Net: announcement -8, timeline -6, manifest -2 bytes.
Encrypting 100 kB takes 16 to 18 us, key setup included.

## Distribution

| Option | Radio | Tower | Notes |
|---|---|---|---|
| Complete-subtree cover, one tree | 15, 812, 4,596 or 12,080 entries of 20 bytes for 1, 100, 1,000 or 5,000 revocations; in every cluster, at every change | The same, per cluster | Up to 242 kB, half a second of video |
| The same per block | 1, 2.4, 11 or 31 entries per block | 100 to 700 bytes per cluster | A walker needs its own block's record. A token cannot hold the path keys, so each phone first needs a personal delivery. |
| Personal grant in the answer to the regular status | None for a phone with a tower link | 49 bytes per phone and change | **Chosen**. Independent of the number of revocations. |

The cover sizes are computed for random revocations among 400 blocks of 100; neither cover was built. The deciding point was that a cover needs the personal
delivery anyway, and that statuses are already spread over 10 s. A change costs the arena 2 MB: 0.0004 tower copies if the key
changes every 25 s. A grant takes an edge 9 to 15 us (40,000 in 0.4 to 0.6 s, 400,000 in 3.7 to 4.4 s, an eighth revoked, load 38).

The per-block cover would win for phones without a tower link, which ask through a neighbour inside the existing time request.
In a stand of 1,000 with 500 such phones, one change took 969 requests and 642 answers (88 kB) over 20 s, and cost no segment. No
such frame was sent in the 269 s before it. If revocations arrive without pause, that repeats every 25 s: about 0.7 % of the bytes of a 4 Mbit/s stream.
Build the cover if venues turn out to have both.

## When keys change

The first plan was a fixed epoch of 25 s, with the next key always handed out ahead. That makes the requests above permanent, for nothing:
without a revocation, the old holders get the new key too. So a key is released after a revocation or a rotation, at most every 25 s, and used 25 s later;
the worst case is 50 s plus one segment. A change every 5 minutes remains, so that a published key expires. Timelines name the released epoch, and phones
without a link spread their requests over seconds 10 to 20.

Each key is the hash of the next. One grant thus opens every replay, and an edge holds one key. The chain has 65,535 keys, so epochs
are log entries and not a function of time: an origin that idles for weeks uses none. The chain's 110 ms (cold, loaded) would have fallen into a
failover while only the leader derived it. Its secret is drawn apart from `signing.key` and from the 64-bit seed, which match ids reveal.

## What went wrong

**Cold start without coverage.** Such a phone used to play on timelines alone, and now needs its answer first. Phones that hear the same frame name the
same relay, which forwarded one request in 50 ms. Phones of 1,000 that played segments 0 to 3 in full, 500 without a link, two seeds:

| Build | Seed 1 | Seed 2 | Requests |
|---|---|---|---|
| Unencrypted | 1000 throughout | 1000 throughout | 2,680, 2,582 |
| Encrypted | 777, 899, 966, 981 | 790, 910, 964, 985 | 2,798, 2,710 |
| Relays allow bursts of 20 | 986, 997, 998, 999 | 980, 995, 998, 1000 | 1,512, 1,560 |

**Phones more than one hop from a tower link got no key at all.** I had tested one hop only: `shadowed-members` fell to a `full_share` of 0.5. A relay without a link
now passes the request on and the answer back. `full_share` of 24 s of that scenario, seeds 1 to 3 (unencrypted, at an earlier commit: 1, 0.999, 1):

| Forwarding | Result | Why it fell short |
|---|---|---|
| To the sender of one's own proof, 4 attempts 250 ms apart | 0.976, 0.836, 0.956 | Requesters backed off while they asked dead ends. |
| Relays ranked by what they send; a better one ends the backoff | 0.984, 0.980, 0.964 | A route could stay on a weak link. |
| Every other attempt to the latest sender of video | 0.993, 0.856, 0.990 | One hop lost two frames in three, probably to heads that its sender could not hear. |
| 12 attempts 100 ms apart at 6 Mbit/s, slower once the next hop is heard | 1, 0.986, 0.999 | In seed 2, no phone behind the wall asks during the first 6 s. |
| The same, but a phone that hears heads asks only them at first | 1, 0.947, 0.999 | Seed 2 again; it takes three more segments to converge. |

The last step repairs the cold start above: ranking had sent nearly all 500 phones to the few senders of proofs, and only 665 of 1,000 played segment 0 (now 981).
`shadowed-dense` gives 0.997 to 1. The start takes 1,300 to 3,000 such frames where the time alone took 700 to 870.

**Simulation speed.** CPU seconds for the first 8 s of the arena, which include 40,000 grants, at loads of 20 to 48: 1,056 and 1,086 before, 1,222 and 1,140 after.
The match and key checks touched cold objects for each duplicate record and each timer. With those cached, side by side on one thread: 904 against 957,
and 333 against 344 with 14,000 phones. In that last profile, keys and ciphers are 0.14 % of the samples; the difference lies in `findGeneration`, which did not change.
Memory layout is a guess that I did not test. `full_share` stayed 1, `tower_copies` went from 0.171 to 0.172, and control airtime from 0.0472 to 0.0474.
