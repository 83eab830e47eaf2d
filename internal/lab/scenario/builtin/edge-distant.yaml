name: edge-distant
description: The edge is 80 ms from the gateways, and serves blobs of up to 4 MiB.
duration: 30s
warmup: 15s
cluster: {nodes: 16, standby: 0, link_mbit: 0, gateway_link_mbit: 10000, edge_cache_mb: 200, round_trips: {edge_to_gateway: 80ms}}
corpus: {size_mb: 1000, max_kb: 4194, clip_share: 0}
background: {requests_per_second: 100, range_share: 0, upload_share: 0}
checks:
  - {metric: miss_p50_ms, min: 80, precondition: true}
  - {metric: hit_p50_ms, below: 5}
  - {metric: miss_p50_ms, below: 100}
  - {metric: error_percent, max: 0}
