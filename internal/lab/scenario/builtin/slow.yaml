name: slow
description: A changing 5% of the nodes, the busiest among them, are slow in each of four ways in turn.
events:
  - {action: slow_link, at: 0s, until: 30s, every: 10s, share: 0.05, amount: 10, include: busiest}
  - {action: stutter, at: 30s, until: 60s, every: 10s, share: 0.05, amount: 0.9, include: busiest}
  - {action: slow_disk, at: 60s, until: 90s, every: 10s, share: 0.05, amount: 50, include: busiest}
  - {action: packet_loss, at: 90s, until: 120s, every: 10s, share: 0.05, amount: 10, include: busiest}
windows:
  - {name: fault_link, start: 0s, end: 30s}
  - {name: fault_stutter, start: 30s, end: 60s}
  - {name: fault_disk, start: 60s, end: 90s}
  - {name: fault_loss, start: 90s, end: 120s}
checks:
  - {metric: background_ratio, window: fault_*, below: 3, must: true}
  - {metric: background_ratio, window: fault_*, max: 1.25}
  - {metric: node_bytes_per_stripe_byte, max: 1.1}
  - {metric: control_cold_p99_ms, max: 38}
