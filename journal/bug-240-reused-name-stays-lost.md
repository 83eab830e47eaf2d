# Bug 240 (open)

A node that takes a lost node's name counts as a witness while stopped, so a recovery can undo a revocation.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promises: A13, O26, and the witness quorum of docs/promises.md.
- Trigger: `declare-lost X`, `remove X`, then a replacement enrolls as X and gains slots without `activate`, all in one leader's term. The script does this for 5 of 7 nodes, stops all nodes, revokes an admin, and empties the controller's disk. By the code, each such node weakens the quorum by its votes.
- Got: no member has the flag `lost`. With no node running, `revoke admin alice` exits 0 with "epoch 27 started". After recovery the epoch is 26, and alice creates a token.
- Repeats: 2 of 2. Control (eviction instead of `declare-lost`): "the change is queued until enough nodes are up".
- Cause: internal/control/change.go:87 sets `t.lostNodes`, and only `Activate` clears it. `forgetRemovedNodes` (members.go) does not, so `isLostLocked` (witness.go) counts the name in every quorum. Format activation and the `LacksWitnesses` warning use it too (not run). Bug 202 has the same map, but a refused command; undoing on failure does not fix this.
- Suggested fix: delete the entry once `Member.Lost` is committed.
