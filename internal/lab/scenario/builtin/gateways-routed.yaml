name: gateways-routed
description: The gateways scenario with clients that send each blob to its owner. Every read counts.
base: gateways
retries: {routing: owner}
checks:
  - {metric: background_ratio, below: 3, must: true}
  - {metric: background_ratio, window: first_20s, below: 3, must: true}
  - {metric: background_ratio, window: slow_gateway, below: 3, must: true}
  - {metric: cold_ratio, below: 3, must: true}
  - {metric: cold_ratio, window: first_20s, below: 3, must: true}
  - {metric: crowd_ratio, below: 3, must: true}
  - {metric: cache_ratio, max: 1.1, must: true}
  - {metric: background_ratio, max: 1.3}
  - {metric: background_ratio, window: first_20s, max: 1.3}
  - {metric: error_percent, max: 0}
