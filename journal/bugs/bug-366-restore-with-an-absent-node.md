# Bug 366: a backup could not be restored if one of its nodes was gone

**Found by** the model tester `rollout`, with `rollout-restore-with-one-node-down`. It came with the fix of bug 125.

**Symptom.** After a total loss and `restore`, `declare-lost` failed without the absent node, and was refused with it: "no available node".

**Cause.** The declaration needed a plan that moves the lost node's slots. The other nodes get the committee only after that declaration, so none was eligible.

**Fix.** If a node lacks only the committee, the declaration is accepted, and a later epoch moves the slots.

**Test.** `TestRestoreNamesTheAbsentNodesThatItAwaits` fails without the fix and passes with it, as does the script.

**Cost.** One more epoch.

**Rejected.** Restoring without a declaration for the absent node: its disk may hold a later committee, which the restore would outrank.
