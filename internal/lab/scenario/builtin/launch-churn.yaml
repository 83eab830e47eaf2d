name: launch-churn
description: A crowd that grows over 30 s, with two clips among its blobs, lands on churn with 8 gateways.
base: churn
cluster: {gateways: 8, cache_mb: 400}
crowd: {load: 1, fresh_blobs: 300, clips: 2, ramp: 30s}
windows:
  - {name: first_20s, start: 0s, end: 20s, fixed: true}
checks:
  - {metric: background_ratio, below: 3, must: true}
  - {metric: background_ratio, window: first_20s, below: 3, must: true}
  - {metric: cold_ratio, below: 3, must: true}
  - {metric: cold_ratio, window: first_20s, below: 3, must: true}
  - {metric: crowd_ratio, below: 3, must: true}
  - {metric: cold_ratio, max: 2}
