name: fleet-routed
description: The fleet scenario with clients that send each blob to its owner.
base: fleet
retries: {routing: owner}
checks:
  - {metric: background_ratio, below: 3, must: true}
  - {metric: background_ratio, window: first_20s, below: 3, must: true}
  - {metric: cold_ratio, below: 3, must: true}
  - {metric: cold_ratio, window: first_20s, below: 3, must: true}
  - {metric: error_percent, max: 0.01, must: true}
  - {metric: background_ratio, max: 1.5}
  - {metric: background_ratio, window: first_20s, max: 1.5}
  - {metric: error_percent, max: 0}
  - {metric: server_cores, max: 110, scaled: true}
