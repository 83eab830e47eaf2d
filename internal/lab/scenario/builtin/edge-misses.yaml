name: edge-misses
description: 64 clients read blobs of 200 KB that no cache has, through the edge, on 8 cores.
duration: 10s
cluster: {nodes: 16, standby: 0, link_mbit: 0, gateways: 1, cores: 8, edge_cache_mb: 1}
corpus: {size_mb: 400, median_kb: 200, sigma: 0, clip_share: 0}
background: {requests_per_second: 2000, concurrency: 64, zipf: 0, range_share: 0, upload_share: 0}
retries: {layers: 1, attempts: 1, timeout: 20s}
checks:
  - {metric: error_percent, max: 0}
