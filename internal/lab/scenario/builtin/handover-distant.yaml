name: handover-distant
description: A tenth of the nodes is replaced under cold reads, with round trips of 30 ms among nodes and to the gateways.
duration: 60s
settle: 120s
cluster: {nodes: 20, standby: 2, link_mbit: 500, round_trips: {node_to_node: 30ms, gateway_to_node: 30ms}}
corpus: {preset: vanterra}
background: {load: 0.25}
events:
  - {action: replace, at: 0s, share: 0.1}
checks:
  - {metric: background_ratio, window: handover, below: 3, must: true}
  - {metric: unfinished_handovers, max: 0, must: true}
  - {metric: idle_resource_used_percent, min: 60}
