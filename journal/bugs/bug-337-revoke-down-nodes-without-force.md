# Bug 337: stopped nodes were revoked without `--force`

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** `revoke node` accepted 3 of 7 stopped nodes. After their restart, writes got 503.

**Cause.** `CheckRemoval` accepted a node whose stop changed no verdict, which is true of every stopped node.

**Fix.** It skips the stop check only for a node that owns no slot and that no unfinished handover needs. `approve --replace` keeps the earlier rule, since that node keeps its slots and returns.

**Test.** `TestRevokingStoppedNodesBeyondTheFaultLimitNeedsForce` fails without the fix and passes with it.

**Cost.** During an outage, revoking an owner needs `--force`.
