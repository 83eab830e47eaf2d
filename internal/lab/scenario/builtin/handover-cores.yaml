name: handover-cores
description: A tenth of the nodes is replaced while cold reads keep three quarters of the cores busy.
duration: 60s
settle: 120s
cluster: {nodes: 40, standby: 4, link_mbit: 500, cores: 8}
corpus: {preset: vanterra, size_mb: 8000}
background: {requests_per_second: 1000, core_load: 0.75, range_share: 0}
events:
  - {action: replace, at: 0s, share: 0.1}
checks:
  - {metric: control_core_load_percent, min: 65, precondition: true}
  - {metric: control_core_load_percent, max: 85, precondition: true}
  - {metric: background_ratio, window: handover, below: 3, must: true}
  - {metric: unfinished_handovers, max: 0, must: true}
  - {metric: idle_resource_used_percent, min: 60}
