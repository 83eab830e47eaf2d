# Bug 335 (open)

Approving new addresses for over `f` running shards stops reads and writes without `--force`. Change one node at a time.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promise: O18. No fault is needed.
- Trigger: the operator renumbers machines, and runs request, approve and accept for 5 of 7 running nodes before restarting them. docs/deployment.md does not say to do one at a time.
- Got: each approval exits 0. 20 s later, 8 of 8 reads and the write get 503.
- Repeats: 2 of 2. Control (2 nodes): 200 and 201.
- Cause: `guardChange` (internal/control/guard.go) runs the stop check only for `Revoke`. `editMembers` (members.go:17) replaces the address from the next epoch, while the node still listens on the old one.
- Suggested fix: run `CheckStop` for each running holder whose address changes, counting earlier changes that no probe has confirmed. Add `--force` to `approve` (bug 416).
