name: rebuild
description: One of five zones is declared lost under half load, with most bytes in large blobs and few spare cores.
settle: 120s
read_back: true
cluster: {nodes: 150, standby: 15, zones: 5, cores: 20}
corpus: {preset: vanterra, size_mb: 10000}
events:
  - {action: lose_zone, at: 0s}
windows:
  - {name: part, every: 20s}
checks:
  - {metric: lost_blobs, max: 0, must: true}
  - {metric: background_ratio, window: part_*, below: 3, must: true}
  - {metric: background_ratio, window: part_*, max: 1.5}
  - {metric: idle_resource_used_percent, min: 70}
  # The target of the layout lean. That of full is 1.5.
  - {metric: moved_bytes_per_restored_byte, max: 5}
