name: half-cores
description: A launch on busy cores, as in live, during which half of the cores are removed for 5 s.
base: live
duration: 30s
# The last event and the checks also suit any other scenario that sets cluster.cores.
events:
  - {action: replace, at: 0s, share: 0.1}
  - {action: slow_link, at: 0s, share: 0.05, amount: 10, include: source}
  - {action: remove_cores, at: 5s, for: 5s, share: 0.5}
windows: []
checks:
  - {metric: refusal_max_ms, max: 1000, must: true}
  - {metric: recovery_seconds, max: 10, must: true}
  - {metric: unanswered_attempt_percent, max: 0.1}
  - {metric: error_percent, max: 0}
