name: aged
description: The reads of fleet, without its faults, before and after 25 rotations without reads.
# It needs --scale 0.05.
base: fleet
# Reads renew what has aged, and far sooner in this corpus than in a real one, so the runs are short.
duration: 15s
warmup: 5s
aging: {rotations: 25, share: 0.1}
events: []
windows: []
checks:
  - {metric: error_percent, max: 0.01, must: true}
  - {metric: background_ratio, below: 3, must: true}
