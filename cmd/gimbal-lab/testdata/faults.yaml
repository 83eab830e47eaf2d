name: faults
description: Every kind of event, on a cluster small enough for a test.
duration: 6s
warmup: 1s
settle: 90s
read_back: true
cluster: {nodes: 7, standby: 1, shards: 7, partitions: 4, gateways: 1}
corpus: {size_mb: 10, clip_min_mb: 1, clip_max_mb: 2}
background: {requests_per_second: 10, upload_share: 0.1}
events:
  - {action: replace, at: 0s, share: 0.15}
  - {action: slow_link, at: 0s, until: 2s, share: 0.1, amount: 2, include: source}
  - {action: slow_uplink, at: 3s, until: 4s, share: 0.1, amount: 2}
  - {action: stutter, at: 0s, until: 2s, every: 1s, share: 0.1, amount: 0.5, include: busiest}
  - {action: slow_disk, at: 3s, until: 4s, share: 0.1, amount: 10}
  - {action: packet_loss, at: 3s, until: 4s, share: 0.1, amount: 5}
  - {action: freeze, at: 2s, for: 200ms}
  - {action: lose_disks, at: 5s}
checks: []
