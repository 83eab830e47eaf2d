name: outage
description: At 35% load, f shards lose their disks in mid-handover and are rebuilt from symbols.
settle: 120s
read_back: true
background: {load: 0.35}
events:
  - {action: replace, at: 0s, share: 0.1}
  - {action: lose_disks, at: 10s}
checks:
  - {metric: lost_blobs, max: 0, must: true}
  - {metric: error_percent, max: 0.1}
  - {metric: background_ratio, window: repair, max: 2.5}
  # The target of the layout full.
  - {metric: repair_bytes_per_restored_byte, max: 1.5}
  - {metric: unfinished_handovers, max: 0}
