name: fleet
description: 1,000 nodes on many machines serve 80,000 reads/s of 200 KB blobs through a rotation with 5% slow.
duration: 60s
# Connections and the repair of writes that the corpus upload missed take 20 s to settle.
warmup: 20s
cluster: {nodes: 1000, standby: 100, link_mbit: 160, gateways: 120, cache_mb: 200}
corpus: {size_mb: 10000, median_kb: 200, sigma: 0, clip_share: 0}
background: {requests_per_second: 50000, zipf: 0, range_share: 0, upload_share: 0.001}
# 60,000 sessions that each open a fresh blob every 2 s.
crowd: {requests_per_second: 30000, fresh_blobs: 300}
events:
  - {action: replace, at: 0s, share: 0.1}
  - {action: slow_link, at: 0s, share: 0.05, amount: 10, include: source}
windows:
  - {name: first_20s, start: 0s, end: 20s, fixed: true}
checks:
  - {metric: background_ratio, below: 3, must: true}
  - {metric: background_ratio, window: first_20s, below: 3, must: true}
  - {metric: error_percent, max: 0.01}
  - {metric: cache_hit_percent, max: 40}
  # A fill from another gateway's cache counts as a miss, so only this shows what the nodes served.
  - {metric: node_bytes_per_byte, min: 0.6}
