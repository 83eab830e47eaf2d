# Bug 432 (open)

Raising a weight from 0 gives the node no slots, and enrolling again resets 0 to 100. Use `drain` instead.

**Found by** the model tester `admin` at 253fbd9. The cause is from reading the code.

- Promises: O16, O5. No fault is needed.
- Got: `weigh n0 --weight 100 --wait` exits 0, and n0 owns 0 slots. `enroll approve` without a weight changes n1 from 0 to 100.
- Repeats: 2 of 2. Control (weight 30): 15 slots, and the weight is kept.
- Cause: internal/committee/plan_nodes.go:34 keeps only current owners serving; cmd/gimbal/enroll.go:116 and `ProcessSpec.GetMember` treat 0 as unset.
- Suggested fix: refuse `--weight 0` and refer to `drain`, as `enroll request` already refuses it.
