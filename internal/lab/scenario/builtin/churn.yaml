name: churn
description: Reshuffles follow each other at 40% of capacity while 5% of the uplinks are slow.
settle: 60s
events:
  - {action: reshuffle, at: 0s, share: 0.1, handover_load: 0.4}
  - {action: slow_uplink, at: 0s, share: 0.05, amount: 10}
checks:
  - {metric: background_ratio, window: epoch_*, below: 3, must: true}
  - {metric: unfinished_handovers, max: 0, must: true}
  - {metric: background_ratio, max: 1.35}
  - {metric: idle_capacity_used_percent, min: 80}
  - {metric: control_cold_p99_ms, max: 38}
