# Vanterra's sizes: the mean blob of its 1.5 PB is 37.5 MB, and blobs under 4 MiB hold a few percent of the bytes. Whole
# reads are of those small blobs. The real tail, up to 2 GB, is cut so that a few gigabytes hold many large blobs.
corpus:
  median_kb: 300
  sigma: 0.8
  min_kb: 200
  max_kb: 4000
  clip_share: 0.95
  clip_min_mb: 8
  clip_max_mb: 100
  fixed_clips: true
