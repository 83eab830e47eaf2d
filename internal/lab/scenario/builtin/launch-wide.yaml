name: launch-wide
description: A launch on 12 gateways, of which one is short of CPU, with a corpus of twice their caches.
# It is meant for several hosts. In runs under a minute, the caches still hold the control run's reads, so none is cold.
base: launch
cluster: {gateways: 12, gateway_throttle: 0.75}
corpus: {size_mb: 9600}
checks:
  - {metric: background_ratio, below: 3, must: true}
  - {metric: background_ratio, window: first_20s, below: 3, must: true}
  - {metric: cold_ratio, below: 3, must: true}
  - {metric: cold_ratio, window: first_20s, below: 3, must: true}
  - {metric: crowd_ratio, below: 3, must: true}
  - {metric: cache_ratio, max: 1.25, must: true}
  - {metric: background_ratio, max: 1.5}
  - {metric: background_ratio, window: first_20s, max: 2}
  - {metric: cold_ratio, max: 1.5}
  - {metric: cold_ratio, window: first_20s, max: 2}
  - {metric: error_percent, max: 0}
