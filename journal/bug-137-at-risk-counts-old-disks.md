# Bug 137 (open)

With over `f` shards on old disks, `at-risk` omits unreadable blobs.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promises: O34; runbook GimbalUnavailable, steps 3 and 4 ("lists the blobs that are affected").
- Trigger: 5 of 7 nodes start on snapshots (more than f, which is the case that the runbook covers).
- Got: 8 of 8 blobs get 503. `at-risk` lists none of them, prints no warning and exits 0. `health` is correct.
- Repeats: 2 of 2, and one exploratory run. Control (the same nodes stopped): all 8 are listed.
- Cause (from the code): internal/node/holdings.go:15 answers from a store that refuses reads (`errOldStore`), and `listHolder` in internal/inventory/risk.go counts the pairs of an unsynced page. Unlike bug 128, the pairs exist, but are not served.
- Suggested fix: flag the page as coming from an old store. Print those blobs as unreadable until the nodes sync, distinct from lost, because GimbalBlobsLost says to delete `unreadable` blobs.
