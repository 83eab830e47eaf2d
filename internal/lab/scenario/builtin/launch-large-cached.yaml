name: launch-large-cached
description: A launch of 3 MB blobs, with caches that together are 1.4 times the crowd's blobs.
base: launch-large
# The 300 blobs have a mean size of 3.8 MB.
cluster: {cache_mb: 800}
checks:
  - {metric: background_ratio, below: 3}
  - {metric: background_ratio, window: first_20s, below: 3}
  - {metric: error_percent, max: 0}
