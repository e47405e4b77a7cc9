# Each series is healthy for 5 minutes, and then faulty.
rule_files: [../distribution/monitoring/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      # Healthy: a camera that has ended, and a replica that catches up on old drops.
      - {series: 'gareplay_edge_stream_stopped{instance="a",stream="ended"}', values: 0x40}
      - {series: 'gareplay_edge_stream_live{instance="a",stream="ended"}', values: 0x40}
      - {series: 'gareplay_edge_stream_silent{instance="a",stream="ended"}', values: 0x40}
      - {series: 'gareplay_origin_dropped_video_seconds_total{instance="b"}', values: 0x14 9x25}
      - {series: 'up{job="gareplay",instance="a"}', values: 1x20 0x20}
      - {series: 'gareplay_problems{instance="a"}', values: 0x20 NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
      - {series: 'gareplay_notices{instance="a"}', values: 0x20 1x20}
      - {series: 'gareplay_origin_healthy{instance="a"}', values: 1x20 0x20}
      - {series: 'gareplay_origin_recently_dropped_video_seconds{instance="a"}', values: 0x20 1x20}
      - {series: 'gareplay_origin_disk_free_bytes{instance="a"}', values: 2e9x20 1e9x20}
      - {series: 'gareplay_origin_disk_free_inodes{instance="b"}', values: 20000x20 9000x20}
      - {series: 'gareplay_origin_disk_remaining_seconds{instance="c"}', values: 2000x20 1700x20}
      - {series: 'gareplay_origin_withheld_segments{instance="a"}', values: 0x20 3x20}
      - {series: 'gareplay_edge_origin_connected{instance="a"}', values: 1x20 0x20}
      - {series: 'gareplay_edge_receipts_stored{instance="a"}', values: 1x20 0x20}
      - {series: 'gareplay_edge_airtime_demand_max{instance="a"}', values: 0.9x20 1.2x20}
      - {series: 'gareplay_edge_stream_silent{instance="a",stream="live"}', values: 0x20 1x20}
      - {series: 'gareplay_edge_stream_motion_share{instance="a",stream="live"}', values: 1x20 0.9x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="GaReplayServerDown"}', value: 1}
          - {labels: '{alertname="GaReplayProblem"}', value: 1}
          - {labels: '{alertname="GaReplayNotice"}', value: 1}
          - {labels: '{alertname="GaReplayOriginUnhealthy"}', value: 1}
          - {labels: '{alertname="GaReplayOriginDiskLow"}', value: 3}
          - {labels: '{alertname="GaReplayVideoDropped"}', value: 1}
          - {labels: '{alertname="GaReplayVideoWithheld"}', value: 1}
          - {labels: '{alertname="GaReplayEdgeDisconnected"}', value: 1}
          - {labels: '{alertname="GaReplayEdgeDiskFailed"}', value: 1}
          - {labels: '{alertname="GaReplayChannelFull"}', value: 1}
          - {labels: '{alertname="GaReplayStreamWithoutVideo"}', value: 1}
          - {labels: '{alertname="GaReplayPlaybackFrozen"}', value: 1}
