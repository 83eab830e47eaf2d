# Bug 164: the shards on a dead disk count as readable

- **Found by** the model tester `segment`, with `segment-failed-disk-counts-as-readable`.
- **Symptom.** Every read got 503, yet `health` was `writes_unavailable` and `at-risk` was empty.
- **Cause.** `disk_failed` covered read-only and unreadable disks alike, and the holdings came from the cached index.
- **Fix.** While its disk has failed, a node reads a block of a pair past the page cache every 2 s. If that fails in four segments, or
  takes over 5 s, it refuses to list its holdings and sets `IsDiskUnreadable` in its report, which older controllers ignore.
  The verdict then counts it as not serving. A listing probes the disk first.
- **Tests.** TestUnreadableDiskIsReportedAndListsNoHoldings, TestHungDiskIsReportedAsUnreadable,
  TestShardsOnUnreadableDisksAreNeitherReadableNorComplete.
- **Cost.** Up to one probe per second and node during `at-risk`. Pairs that such a node still serves from its page cache do not count.
