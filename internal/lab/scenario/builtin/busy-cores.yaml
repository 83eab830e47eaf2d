name: busy-cores
description: A launch on 150 nodes with few spare cores, whose rotation is announced 20 s ahead.
base: launch
duration: 140s
# Unconfined, the test run of 40aec3d takes about 80% of these cores. See journal/benchmarks/lab-method.md.
cluster: {nodes: 150, standby: 15, cores: 20}
crowd: {start: 20s}
events:
  - {action: replace, at: 0s, notice: 20s, share: 0.1}
  - {action: slow_link, at: 20s, share: 0.05, amount: 10, include: source}
windows:
  - {name: part, every: 20s}
checks:
  - {metric: background_ratio, window: part_*, below: 3, must: true}
  - {metric: cold_ratio, window: part_*, below: 3, must: true}
  - {metric: refusal_max_ms, max: 1000, must: true}
  - {metric: background_ratio, max: 1.5}
  - {metric: cold_ratio, max: 1.5}
  - {metric: error_percent, max: 0}
