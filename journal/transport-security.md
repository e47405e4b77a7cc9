# Authentication and TLS between processes

## Problem

Replicas, publishers and edges must authenticate, and links that leave a machine must be encrypted. A first run
on one machine should need no certificate handling, and no setting should be able to turn protection off.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| When is TLS used? | A flag: the insecure value ends up in production. The resolved address: Debian resolves a machine's own name to 127.0.1.1, so a server would speak plain text while its peers speak TLS. | The text of `host` in the shared venue file. Only a loopback IP address is plain. `localhost` uses TLS, so tests cover it on loopback. |
| How do peers authenticate? | Client certificates: HTTP callers need bearer tokens anyway, which would make two mechanisms. | One token for each role, sent inside TLS. |
| Server certificates | One for the venue: any edge could then pose as the origin and collect tokens. | One for each host, from a private CA whose key no server holds. |
| Who may read an edge's status? | The admin token, my first design: every edge, the only server that each fan connects to, would hold the token that rotates keys. | A separate read-only monitor token. |
| Limit on unenrolled phones | A limit for each source address: a carrier's NAT puts a whole sector behind a few addresses. Refusing when full: idle sockets would lock fans out. | Evict the oldest of 8,192, and keep one connection for each ticket. |
| Full write queue | Drop the message: the receiver would see an undetectable gap. | Close the connection; both protocols already recover from that. |

Name resolution runs on its own threads. Netty's default resolver blocks the event loop, which also runs Raft,
so one slow DNS answer could have caused an election.

## Limits

`/metrics` and `/healthz` need no token. Tokens and certificates are read at start-up only. Single tickets and
certificates cannot be revoked.
