name: disk
description: On a real disk, half of whose time cold reads take, a tenth of the slots moves.
duration: 60s
warmup: 10s
settle: 120s
# Reads touch a fifth of the stored bytes, so a page cache of that share leaves the disk a tenth busy. This share is that
# of 16 GiB on a node of 6.75 TB.
cluster: {nodes: 16, standby: 0, link_mbit: 0, page_cache_share: 0.002}
events:
  - {action: reshuffle, at: 0s, share: 0.1}
checks:
  - {metric: background_ratio, below: 3, must: true}
  - {metric: background_ratio, window: handover, below: 3, must: true}
  - {metric: error_percent, max: 0, must: true}
  - {metric: background_ratio, window: handover, max: 1.5}
  - {metric: disk_read_load_percent, min: 40}
  - {metric: idle_disk_used_percent, min: 70}
