name: launch
description: Crowds open 300 fresh blobs while 10% of the nodes are replaced and 5% are ten times slower.
cluster: {cache_mb: 400}
crowd: {load: 1, fresh_blobs: 300}
events:
  - {action: replace, at: 0s, share: 0.1}
  - {action: slow_link, at: 0s, share: 0.05, amount: 10, include: source}
windows:
  - {name: first_20s, start: 0s, end: 20s, fixed: true}
checks:
  - {metric: background_ratio, below: 3, must: true}
  - {metric: background_ratio, window: first_20s, below: 3, must: true}
  - {metric: cold_ratio, below: 3, must: true}
  - {metric: cold_ratio, window: first_20s, below: 3, must: true}
  - {metric: crowd_ratio, below: 3, must: true}
  - {metric: background_ratio, max: 1.25}
  - {metric: cold_ratio, max: 1.5}
  - {metric: cold_ratio, window: first_20s, max: 2}
  - {metric: error_percent, max: 0.01}
  - {metric: handover_time_ratio, max: 2}
  - {metric: control_cold_p99_ms, max: 38}
