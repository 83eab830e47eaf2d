name: edge
description: Reads through an edge, on a cluster small enough for a test.
duration: 4s
warmup: 0s
cluster: {nodes: 4, standby: 0, shards: 4, partitions: 4, edge_cache_mb: 2}
corpus: {size_mb: 10, clip_min_mb: 1, clip_max_mb: 2}
background: {requests_per_second: 10}
checks: []
