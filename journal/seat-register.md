# Which seats have tickets

## Problem

Tickets are derived from a seat's numbers, and nothing recorded which were issued. So the origin answered `revoked` for any well-formed seat.
`plan` numbers seats anew, so an operator who entered a fan's printed row was told of success while the ticket kept working. Rows had at most one letter.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where are season seats kept? | In the log: `keygen` runs offline, and the list would have to be carried into each match. | In `keys/seats/`, one immutable file per list. Its name is its MAC, so a partial copy or a replaced secret's list is ignored, and concurrent runs need no lock. |
| Where are match seats kept? | Only their identifiers: the printed names would be lost. | In the log, about 9 kB per entry. |
| What happens to an unknown seat? | Revoking its identifiers anyway, for tickets of earlier releases: a typo would hit another fan while reporting an error. | Nothing. Issuing the old list again registers it, with the same tokens. |
| What identifiers do rows such as AA get? | Allocating them: `keygen` and the origin cannot agree offline, and a restore would reuse them. A hash: about 70 collisions among 100,000 seats. | A fixed map into the 74 million unused identifiers. It wraps, so a collision is possible above 105 blocks, and is refused. |

## Cost

One replica and 100,000 seats, one run each on three shared cores: `ticket issue` took 4.6 s instead of 3.5 s, and `ticket revoke --seats` 3.6 s.
The origin now holds every issued seat in memory; that was not measured. A match ticket that was issued after a backup is unknown by seat after its restore.
`keygen` cannot see the log, so it does not notice a collision with a seat that has only a match ticket.
