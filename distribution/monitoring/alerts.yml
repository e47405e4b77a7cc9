groups:
  - name: gareplay
    rules:
      - alert: GaReplayServerDown
        expr: up{job="gareplay"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: GaReplayProblem
        expr: gareplay_problems != 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The dashboard lists a problem, or has no current data; run gareplay status."
      - alert: GaReplayNotice
        expr: gareplay_notices != 0
        for: 2m
        labels: {severity: info}
        annotations:
          summary: "Playback misses a limit by one phone's reports, which may be false."
      - alert: GaReplayOriginUnhealthy
        expr: gareplay_origin_healthy == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The origin replica {{ $labels.instance }} passes no video on."
      - alert: GaReplayOriginDiskLow
        expr: >-
          gareplay_origin_disk_free_bytes < 2^30 or gareplay_origin_disk_free_inodes < 10000
          or gareplay_origin_disk_remaining_seconds < 1800
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The origin replica {{ $labels.instance }} is running out of disk space or inodes."
      - alert: GaReplayVideoDropped
        expr: gareplay_origin_recently_dropped_video_seconds > 0
        labels: {severity: critical}
        annotations:
          summary: "A publisher drops live video."
      - alert: GaReplayVideoWithheld
        expr: gareplay_origin_withheld_segments > 0
        labels: {severity: warning}
        annotations:
          summary: "A spool withholds video; run gareplay spool publish or gareplay spool discard."
      - alert: GaReplayEdgeDisconnected
        expr: gareplay_edge_origin_connected == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The edge {{ $labels.instance }} does not reach the origin."
      - alert: GaReplayEdgeDiskFailed
        expr: gareplay_edge_receipts_stored == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The edge {{ $labels.instance }} cannot write its data directory."
      - alert: GaReplayChannelFull
        expr: gareplay_edge_airtime_demand_max > 1
        for: 2m
        labels: {severity: info}
        annotations:
          summary: "The watched top renditions exceed the channel at {{ $labels.instance }}."
      - alert: GaReplayStreamWithoutVideo
        expr: gareplay_edge_stream_silent == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The stream {{ $labels.stream }} has no video."
      - alert: GaReplayPlaybackFrozen
        expr: gareplay_edge_stream_motion_share < 0.99
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Viewers of {{ $labels.stream }} lack moving video at {{ $labels.instance }}."
