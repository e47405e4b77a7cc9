# Live HLS lost video without a report

- **Found by:** The independent check of the promises, on real processes.

| Trigger | Effect | Fix |
|---|---|---|
| A response ends before its `Content-Length` | 20 frames were lost without a message. | The length is checked, and a failure of under 2 s is repeated twice. |
| A segment is truncated or damaged | The gap was under the 0.75 s from which it counted. | Gaps count from 0.3 s. |
| The segment beside a discontinuity is unavailable | The timestamps restart, so they show no gap. | Its declared duration counts. If the timestamps do continue, it counts twice. |
| The packager restarts its media sequence | 21 s were lost, until the input's timeout. | A playlist that ends over six segments early causes a reconnection. |

- **Test:** `LiveHlsTest`. The second row has none of its own.
