# Client runtime

## Timers and sockets

Turns are 1 to 4 ms long, and a selector waits in whole milliseconds. The loop therefore parks, and
sockets have their own blocking threads, which also allows the platform's `SSLSocket` in place of a
networking dependency in the app. In cluster.json on a loaded machine, 2.9 % of senders' timers ran
over 1 ms late. A selector loop was not built. The cost is two threads per edge connection, which
is why the emulator's medium has its own single-threaded connections.

## A listener that stops

| Option | Result |
|---|---|
| Call it on the protocol thread | A paused player stops a head, and so its cluster |
| Unbounded queue | 1.8 GB per hour at 4 Mbit/s |
| Drop events | Breaks one outcome per segment |
| **Turn the oldest into skips, stored as ranges** | 8 segments of memory; order and count are kept |

Requested segments cannot become skips, so new requests are refused instead.

## Cache

`ContentStore.getContent` is synchronous. Returning null while a read is in progress would look like
a lost entry and cause a download, so reads stay on the protocol thread. Writes are queued and never
synced, because the phone verifies what it finds.

## Multicast

A full frame fills a 1,500-byte packet, which leaves no room for a sender tag. Each radio sends from
its own port and recognises its frames by that. In `scripts/test-multicast`, with 30 % loss, 12
phones received all 12 scored segments; the edge sent 15.41 MB for 15.07 MB of video.
