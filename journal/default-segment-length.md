# The default segment length

`publish` and `demo` use 200 ms. Scenarios keep 2 s. Figures are from `c11f2ca`.

| | 200 ms, kept | 2 s |
|---|---|---|
| Camera to screen, 100 phones, medians | 593-826 ms | 2,429-2,440 ms |
| `full_share`: cluster, head-churn, stand, arena | 1 | 1 |
| `tower_copies`: cluster, stand, arena | 1.07, 0.23, 0.20 | 1.03, 0.17, 0.12 |
| `match-day.json`, `played_mbps` | 1.75, one seed | 2.04-2.18 |

The condition was an equal `full_share`, and those four scenarios meet it. The default was changed on tuning runs, before
these measurements. Short segments cost bitrate on match day. With 200 ms bursts of loss and one rendition, an earlier build
played 0.96 in the cluster, 0.94 in the stand and 0.50 in a sampled bowl; that case was not repeated or compared with 2 s.
