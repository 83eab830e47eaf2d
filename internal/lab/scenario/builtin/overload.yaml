name: overload
description: Cold demand is twice the capacity, with 27-fold blind retries and a 3 s freeze; then it drops.
duration: 60s
crowd: {load: 1.5, end: 40s}
retries: {compare: true}
events:
  - {action: freeze, at: 20s, for: 3s}
windows:
  - {name: overload, start: 0s, end: 40s}
  - {name: after, start: 40s, end: 60s}
checks:
  - {metric: refusal_max_ms, max: 1000, must: true}
  - {metric: unanswered_attempt_percent, max: 0.1, must: true}
  - {metric: refusals_without_retry_after, max: 0, must: true}
  - {metric: gateway_peak_mib, max: 2048, must: true}
  - {metric: node_peak_mib, max: 512, must: true}
  - {metric: goodput_percent, window: overload, min: 90}
  - {metric: retry_amplification, window: overload, max: 1.1}
  - {metric: recovery_seconds, max: 5}
