# Bug 5203: the default host lifted the limit of zones

- **Found by** a model tester, in a rolling upgrade of eight nodes with one address and the zones `aaaabbcd`.
- **Symptom.** The epoch that activated format 3 raised zone `a` from 5 to 8 of 16 shards, so the cluster no longer survived the loss of that zone.
- **Cause.** The planner assumed that a host lies in one zone, and gave up the limit of zones before that of hosts. A host that only an address names can span zones.
- **Fix.** If the hosts cannot be limited, it tries the zones alone. Where every host lies in one zone, that attempt fails too, so no such plan changes.
- **Test.** `TestZonesKeepTheirLimitIfTheirNodesShareTooFewAddresses`.
