name: launch-large
description: A launch of 3 MB blobs, whose crowd exceeds the caches and so overloads the links.
base: launch
corpus: {median_kb: 3000}
checks:
  - {metric: error_percent, max: 0}
  - {metric: background_p99_ms, below: 900}
  - {metric: refusal_max_ms, max: 1000, must: true}
