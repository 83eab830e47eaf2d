name: edge-faults
description: Behind the edge, one of three gateways is paused, killed, starved and cut off in turn.
duration: 160s
cluster: {nodes: 16, standby: 0, link_mbit: 200, gateways: 3, gateway_link_mbit: 5000, edge_cache_mb: 20}
corpus: {size_mb: 1000, median_kb: 200, sigma: 0, clip_share: 0}
background: {load: 0.25, range_share: 0, upload_share: 0}
# Retries of the clients would hide the edge's failures.
retries: {layers: 1, attempts: 1, timeout: 20s}
events:
  - {action: pause, on_gateway: true, at: 0s, until: 20s}
  - {action: kill, on_gateway: true, at: 40s, until: 60s}
  - {action: stutter, on_gateway: true, at: 80s, until: 100s, amount: 0.9}
  - {action: cut_off, on_gateway: true, at: 120s, until: 140s}
# Each window includes the gateway's return.
windows:
  - {name: fault_pause, start: 0s, end: 40s}
  - {name: fault_kill, start: 40s, end: 80s}
  - {name: fault_starve, start: 80s, end: 120s}
  - {name: fault_cut_off, start: 120s, end: 160s}
checks:
  - {metric: error_percent, max: 0}
  - {metric: background_ratio, window: fault_*, max: 2}
  - {metric: slowest_read_ms, window: fault_*, max: 300}
