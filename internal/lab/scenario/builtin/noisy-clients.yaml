name: noisy-clients
description: Beside a background from many addresses, crawls, absent and expired IDs, tiny ranges and handshakes arrive in turn.
# Run it with and without --edge, which omits TLS and the handshakes.
duration: 130s
# The handshakes must exceed the gateways' cores, and stay within the generator's.
cluster: {tls: true, gateway_cores: 4}
# The load is that of the outage scenario, since 40% of the capacity is down while 404s cannot be decided.
background: {load: 0.35, upload_share: 0, addresses: 64}
noise:
  - {kind: crawl, start: 0s, end: 20s, amount: 2}
  - {kind: absent, start: 20s, end: 40s, amount: 10}
  - {kind: expired, start: 40s, end: 60s, amount: 10}
  - {kind: tiny_range, start: 60s, end: 80s, amount: 10}
  - {kind: absent, start: 80s, end: 100s, amount: 1, all_addresses: true}
  - {kind: handshake, start: 110s, end: 130s, amount: 2}
events:
  # A 404 needs two thirds of the shards, and a read one third.
  - {action: kill, at: 80s, until: 100s, share: 0.4}
windows:
  - {name: noise_crawl, start: 0s, end: 20s}
  - {name: noise_absent, start: 20s, end: 40s}
  - {name: noise_expired, start: 40s, end: 60s}
  - {name: noise_ranges, start: 60s, end: 80s}
  - {name: noise_undecided, start: 80s, end: 100s}
  - {name: noise_handshakes, start: 110s, end: 130s}
checks:
  - {metric: error_percent, window: noise_*, max: 0.1, must: true}
  - {metric: background_ratio, window: noise_*, below: 3, must: true}
  - {metric: background_ratio, window: noise_*, max: 1.5}
  - {metric: error_percent, max: 0}
  - {metric: not_found_cost_ratio, window: noise_absent, max: 1}
  - {metric: not_found_cost_ratio, window: noise_expired, max: 1}
