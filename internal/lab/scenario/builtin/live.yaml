name: live
description: A launch on busy cores, while new blobs are read through each of 8 gateways within a second of their certificates.
base: launch
duration: 60s
# The test run of d74b435e takes about 75% of these cores.
cluster: {gateways: 8, cache_mb: 100, cores: 20, round_trips: {gateway_to_node: 1ms, gateway_to_node_spread: 20ms}}
live: {blobs_per_second: 24, max_kb: 4000, max_read_delay: 1s}
windows:
  - {name: part, every: 20s}
checks:
  - {metric: live_ratio, window: part_*, below: 3, must: true}
  - {metric: background_ratio, window: part_*, below: 3, must: true}
  - {metric: refusal_max_ms, max: 1000, must: true}
  - {metric: live_ratio, window: part_*, max: 2}
  - {metric: error_percent, max: 0}
  - {metric: upload_error_percent, max: 0}
  - {metric: core_load_percent, min: 70}
