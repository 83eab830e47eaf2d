# Bug 140: `restore` outranked the state on unmounted disks

**Found by** the model tester `upgrade`, with `upgrade-restore-discards-unmounted-disks`.

**Symptom.** Every process started on an empty directory, and the operator ran `restore`. After the nodes returned to their intact disks, every blob got 503.

**Cause.** The fix of bug 125 signed the backup's slots under a very high epoch number in `restore` itself, before anyone had stated that the data was gone. Nodes without slots also finished their recovery on the empty directory, which made their real stores old.

**Fix.** `restore` only marks the state as restored. While members report `disk_empty` without a declared loss, and no quorum of witnesses is intact, the leader does not recover and gives the committee to no node, gateway or command. The epoch jumps when the recovery ends, from the latest committee found by then. `restore` and `status` say what is awaited.

**Test.** `TestRestoreKeepsTheStateOnUnmountedDisks` fails before and passes after. The script passes, also with `REPRO_STRICT=1`, and so do the four of bug 125. `operator-restore-skips-blocks-and-tokens` now passes through the notice that `restore` prints; `TestRestoreAfterTotalLossKeepsThePolicyAndLaterRevocations` checks the policy after `declare-lost`.

**Cost.** The restored blocks and tokens reach gateways only after `declare-lost`; no blob is readable before it. The checkpoint and the reply of `restore` have an optional field each. Nodes of 253fbd9 do not report `disk_empty` before they have a committee, so they are not protected.
