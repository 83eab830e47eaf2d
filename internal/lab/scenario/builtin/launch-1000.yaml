name: launch-1000
description: The launch scenario with 1,000 nodes at 5 Mbit/s, the same capacity, for one large machine.
base: launch
cluster: {nodes: 1000, standby: 100, link_mbit: 5, router_hop: true}
