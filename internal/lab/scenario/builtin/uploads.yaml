name: uploads
description: A launch with few spare cores, while uploads of 200 KB to 50 MB take half of the nodes' downlinks.
base: launch
# The uploads add 19 GB to the nodes in this time.
duration: 60s
cluster: {cores: 14}
uploads: {load: 0.5, min_kb: 200, max_kb: 50000}
windows:
  - {name: part, every: 20s}
checks:
  - {metric: background_ratio, window: part_*, below: 3, must: true}
  - {metric: cold_ratio, window: part_*, below: 3, must: true}
  - {metric: error_percent, max: 0.01, must: true}
  - {metric: uploaded_percent, window: part_*, min: 50, must: true}
  - {metric: upload_error_percent, max: 1, must: true}
  - {metric: background_ratio, window: part_*, max: 1.5}
  - {metric: cold_ratio, window: part_*, max: 1.5}
  - {metric: uploaded_percent, min: 90}
  - {metric: upload_error_percent, max: 0}
