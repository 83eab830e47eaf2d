name: launch-large-prewarmed
description: The launch of launch-large-cached, after gimbal prewarm has loaded the crowd's blobs.
base: launch-large-cached
crowd: {prewarm: true}
checks:
  - {metric: background_ratio, max: 1.5}
  - {metric: background_ratio, window: first_20s, max: 1.5}
  - {metric: error_percent, max: 0}
