name: gateways-edge
description: The gateways scenario through 8 edges, with the same cache memory in all. Every read counts.
base: gateways
cluster: {cache_mb: 72, edges: 8, edge_cache_mb: 64}
windows:
  - {name: first_20s, start: 0s, end: 20s, fixed: true}
  - {name: healthy_gateways, end: 60s}
  - {name: slow_gateway, start: 60s}
checks:
  - {metric: background_ratio, window: first_20s, below: 3, must: true}
  - {metric: background_ratio, window: healthy_gateways, below: 3, must: true}
  - {metric: background_ratio, window: slow_gateway, below: 3, must: true}
  - {metric: cold_ratio, below: 3, must: true}
  - {metric: crowd_ratio, below: 3, must: true}
  - {metric: background_ratio, window: first_20s, max: 1.8}
  - {metric: background_ratio, window: healthy_gateways, max: 1.8}
  - {metric: background_ratio, window: slow_gateway, max: 2.5}
  - {metric: error_percent, max: 0}
