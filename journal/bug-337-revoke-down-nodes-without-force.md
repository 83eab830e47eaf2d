# Bug 337 (open)

`revoke node` accepts stopped nodes that `ok-to-stop` refuses, which can stop writes.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promises: O18; docs/operations.md ("The command refuses where `ok-to-stop` would").
- Trigger: 3 of 7 nodes (more than f) are stopped, revoked, and started again.
- Got: `ok-to-stop` exits 1 and `revoke node` exits 0 for each, without `--force`. 25 s after the restart, PUT gets 503.
- Repeats: 2 of 2. Control (the nodes run): the third revocation is refused, and PUT gets 201.
- Also (2 of 2): with 5 nodes stopped, each `revoke node` exited 1, yet all reads got 503 after the restart. By the code, the changes stay queued and apply once the nodes return.
- Cause: `CheckRemoval` (internal/rotation/guard.go:33) accepts a node if stopping it changes no verdict, which is true of any node that is already down.
- Suggested fix: skip `CheckStop` only for a node that no slot still needs.
