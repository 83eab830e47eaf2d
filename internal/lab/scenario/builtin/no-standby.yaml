name: no-standby
description: On busy cores, a second rotation finds no standby node, since the first one's handover is unfinished.
base: handover-cores
events:
  - {action: replace, at: 0s, share: 0.1}
  - {action: replace, at: 5s, share: 0.1}
windows:
  - {name: part, every: 20s}
checks:
  - {metric: control_core_load_percent, min: 65, precondition: true}
  - {metric: control_core_load_percent, max: 85, precondition: true}
  - {metric: overlapping_rotations, min: 1, precondition: true}
  - {metric: background_ratio, window: part_*, below: 3, must: true}
  - {metric: error_percent, max: 0.01, must: true}
  - {metric: unfinished_handovers, max: 0, must: true}
  - {metric: background_ratio, window: part_*, max: 1.5}
