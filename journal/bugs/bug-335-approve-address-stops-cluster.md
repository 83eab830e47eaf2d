# Bug 335: new addresses were approved without a stop check

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** Approving new addresses for 5 of 7 running nodes exited 0, and reads and writes got 503 20 s later.

**Cause.** `guardChange` checked only revocations.

**Fix.** A new address of a running node is checked like a stop. The state records the change, and every stop check counts the node as failed until it restarts or a minute has passed, by when probes have judged the address.

**Test.** `TestAddressChangesBeyondTheFaultLimitNeedForce` fails without the fix and passes with it.

**Cost.** Nodes that answer at both addresses need a restart, a minute or `--force` once they exceed `f` shards.
