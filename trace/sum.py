import json,sys
for o in sys.argv[1:]:
    r=json.load(open(o+'/report.json')); r={**r,**r.get('scores',{})}
    print('SUM',o,' '.join(f"{k.replace('_share','').replace('_ms','')}={round(r[k],4) if r.get(k) is not None else None}" for k in 'played_mbps motion_share worst_cluster_motion_share worst_stream_motion_share wait_p50_ms wait_p99_ms clip_start_p95_ms clip_stall_share clip_mbps tower_peak_mbps pending_request_count'.split()))
