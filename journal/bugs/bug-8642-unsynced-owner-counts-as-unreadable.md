# Bug 8642 (open): the health calls reads unavailable while only writes fail

- **Found by** the simulation, before d74b435e. Its check of the verdict has an exemption for it, and so have the promises. Without that, 1 of 390 seeds of only lasting faults fails.
- **Symptom.** Of seven shards, the owners of three are paused, and gateways do not reach the owner of two. An eviction gives one paused node's shard to the owner of the other two, which rebuilds it.
  Reads succeed and writes fail, but `health` is `reads_unavailable`. Both states raise the same alert.
- **Cause.** The new owner cannot finish its index sync without its voter or a quorum. It therefore cannot know that it lacks no blob, and the verdict counts its slot as missing data.
- **Not tried.** Counting a slot as readable once its owner has all pairs that `f + 1` shards list. That needs a new report, and one lying shard could then hide an outage of reads.
  Counting every unsynced slot as readable would hide real ones without any liar.
- **Expected failure.** `TestHealthCountsTheRebuiltSlotOfAnUnsyncedOwnerAsReadable`.
