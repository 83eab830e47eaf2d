name: loss
description: The loss of a zone and the pause of a gateway under routed reads, on a distant cluster small enough for a test.
duration: 3s
warmup: 0s
settle: 90s
read_back: true
cluster: {nodes: 5, standby: 0, zones: 5, shards: 10, partitions: 4, round_trips: {node_to_node: 4ms, gateway_to_node: 20ms}}
corpus: {size_mb: 10, clip_min_mb: 1, clip_max_mb: 2}
background: {requests_per_second: 10, upload_share: 0}
retries: {routing: owner}
events:
  - {action: lose_zone, at: 0s}
  - {action: pause, on_gateway: true, at: 1s, until: 2s}
checks: []
