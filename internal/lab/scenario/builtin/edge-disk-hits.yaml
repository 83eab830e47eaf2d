name: edge-disk-hits
description: 16 clients read blobs of 2 MB from the edge's disk cache.
base: edge-misses
warmup: 5s
cluster: {edge_disk_cache_mb: 2000}
corpus: {median_kb: 2000}
background: {concurrency: 16}
