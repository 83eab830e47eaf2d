# Bug 5080: nodes on one address counted as separate hosts

- **Found by** a model tester, with `web-nodes-share-address-without-warning`.
- **Symptom.** Without `--host`, six of eight nodes on one address held 48 of 64 shards, and `status` had no warning.
- **Fix.** `Member.GetHost` falls back to the IP address or name in the address, loopback included. `up` and the lab give each node its own host name.
- **Rejected.** Storing the default at enrollment would leave existing clusters exposed, and would go stale when an address changes.
- **Cost.** A cluster that an earlier `up` created now warns that it runs on one host.
- **Test.** `TestMembersWithoutAHostShareOneByAddress`.
