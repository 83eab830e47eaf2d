name: peers
description: The workload of the peer comparison. 16 nodes serve 72 uniform cold reads a second, without retries.
duration: 30s
warmup: 5s
cluster: {nodes: 16, standby: 0, link_mbit: 100, gateways: 1}
corpus: {size_mb: 1216, max_kb: 8000, clip_share: 0}
background: {requests_per_second: 72, zipf: 0, range_share: 0, upload_share: 0}
retries: {layers: 1, attempts: 1, timeout: 30s}
checks: []
