name: aged-routed
description: The aged scenario with clients that send each blob to its owner.
base: aged
retries: {routing: owner}
checks:
  - {metric: error_percent, max: 0.01, must: true}
  - {metric: background_ratio, below: 3, must: true}
  - {metric: control_cpu_ms_per_read, max: 1}
  - {metric: cpu_ms_per_read, max: 1}
  - {metric: control_background_p99_ms, below: 20}
  - {metric: background_p99_ms, below: 20}
