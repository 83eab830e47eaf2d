# Bug 5700: After a restart or a new leader, a gateway prewarmed the blobs of all gateways

- **Found by:** Watching `cache_bytes` while gateways and controllers were killed. A restarted gateway held 27 MB instead of its 7 MB, and a leader change did the same to another.
- **Symptom:** It read up to 90% of its cache from the nodes. With a set larger than one cache, it also unpinned its own blobs.
- **Cause:** Its share followed `FillAddresses`, which is empty at a start, and partial until every gateway has found a new leader.
- **Fix:** The leader marks a partial list. A gateway keeps its last complete one, and loads nothing before its first.
- **Test:** `TestGatewayPrewarmsOnlyItsOwnBlobsAfterARestartOrANewLeader`, which found 12 blobs instead of 5.
