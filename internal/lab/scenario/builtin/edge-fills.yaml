name: edge-fills
description: 2,000 reads/s of 200 KB that miss in the edge and hit in the gateway. Less edge-hits, it is the CPU time of a fill.
base: edge-misses
warmup: 5s
cluster: {cache_mb: 400}
corpus: {size_mb: 200}
background: {concurrency: 0}
