name: edge-misses-large
description: edge-misses with 4 clients and blobs of 100 MB.
base: edge-misses
corpus: {size_mb: 1600, median_kb: 100000, max_kb: 100000}
background: {requests_per_second: 20, concurrency: 4}
