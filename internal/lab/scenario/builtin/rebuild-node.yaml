name: rebuild-node
description: One node of the rebuild scenario's cluster is declared lost under half load.
base: rebuild
duration: 80s
events:
  - {action: lose_nodes, at: 0s, share: 0.0001}
checks:
  - {metric: lost_blobs, max: 0, must: true}
  - {metric: background_ratio, window: part_*, below: 3, must: true}
  - {metric: background_ratio, window: part_*, max: 1.5}
  # The target of the layout lean. That of full is 1.5.
  - {metric: moved_bytes_per_restored_byte, max: 23}
