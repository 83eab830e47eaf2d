name: edge-hits
description: edge-fills with the corpus in the edge's memory.
base: edge-fills
cluster: {edge_cache_mb: 400}
