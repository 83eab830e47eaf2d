# Bug 3011: writes without content get 503 behind a backlog of repairs

- **Found by** the model tester `audit`, with `audit-extend-after-missed-write`.
- **Symptom.** Five of 16 nodes missed 200 uploads and returned on one link of 50 Mbit/s. A sixth crashed. Then 33 to 37 of 40 extensions, publications and certifications got 503, also when repeated.
- **Cause.** An acknowledgement needs the pair. A commit did not advance its repair, and the gateway did not count repair as progress.
- **Fix.** Pairs for which a commit waits are repaired first, in the order of the commits. The reply has a counter of the bytes that the node's repairs have received, and the write continues while it rises.
- **Test.** `TestExtensionsSucceedBehindABacklogOfRepairs`.
- **Tried.** Counting rebuilt groups: 18 of 40 writes still got 503, all after 187 s. Probably the 20 concurrent repairs on that link ended in bursts over 10 s apart.
- **Cost.** A new optional field of the commit's reply. Such a write now lasts as long as the repair, and a lying node can prolong one that has no quorum.
- **Limit.** The script still fails, through its client's timeout of 60 s. Without that, all 40 writes succeeded, the last after 395 s, on an overloaded machine. With four at a time, 11 of 12 succeeded within 60 s, and none did before.
  Fewer than `2f + 1` shards hold these blobs, so each of the 20 missing pairs needs a full decode: 1.7 GB, or 270 s of that link. One decode for all shards of a node would save three quarters of it.
  A pair that is queued at a source of a handover is not advanced.
- **Neither limit breaks a promise.** A write that makes progress has no deadline, and docs/promises.md says that this one waits for the repair. A pair with a source belongs to a new owner, which acknowledges through a running source
  that holds the blob. Without one, it is an unready new owner, for which that page already allowed the 503.
