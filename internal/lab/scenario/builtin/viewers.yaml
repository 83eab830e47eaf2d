name: viewers
description: 10,000 clients of one gateway read clips from random offsets at 30 to 200 KB/s, beside a light background.
# Run it with and without --edge.
cluster: {link_mbit: 0, gateways: 1}
corpus: {size_mb: 1000}
background: {requests_per_second: 100, addresses: 256}
streams:
  clients: 10000
  min_kb_per_second: 30
  max_kb_per_second: 200
  ramp: 10s
  size_mb: 3000
  min_mb: 20
  max_mb: 200
  random_offset: true
checks:
  - {metric: cut_off_streams, max: 0, must: true}
  - {metric: refused_stream_percent, max: 5, must: true}
  # The default --read-memory of 512 MiB, and the 256 MiB that a gateway may take for everything else.
  - {metric: gateway_overhead_mib, max: 768, must: true}
  - {metric: background_ratio, max: 1.25}
  - {metric: refused_stream_percent, max: 0}
  - {metric: node_bytes_per_byte, max: 1.3}
