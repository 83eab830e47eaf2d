# Bug 127: `declare-lost` accepts healthy nodes in a failover

**Found by** the model tester `rotation`, with `rotation-declare-lost-in-failover`.

**Symptom.** Three running nodes were declared lost, and reads stopped.

**Cause.** A new leader took "no session yet" for "down".

**Fix.** `declareLosses` waits until each named node has a session, or the term is older than `downTimeout`.

**Test.** `TestNewLeaderRefusesToDeclareRunningNodesLost`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** In the first 12 s of a term, the command waits.
