name: steady
description: The standard cluster, corpus and background load, with no crowd and no faults.
base: ""
duration: 120s
warmup: 3s
cluster:
  nodes: 100
  standby: 10
  layout: lean
  link_mbit: 50
  mtu: 1500
  gateways: 2
  cache_mb: 0
corpus:
  size_mb: 4000
  median_kb: 600
  sigma: 0.8
  min_kb: 200
  max_kb: 10000
  clip_share: 0.2
  clip_min_mb: 20
  clip_max_mb: 200
background:
  load: 0.5
  batch_size: 1
  zipf: 0.7
  range_share: 0.2
  range_min_kb: 64
  range_max_kb: 2000
  upload_share: 0.005
crowd:
  batch_size: 1
retries:
  layers: 3
  attempts: 3
  timeout: 2s
  routing: request
checks:
  - {metric: control_cold_p99_ms, max: 38}
