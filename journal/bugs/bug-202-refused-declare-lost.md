# Bug 202: a refused `declare-lost` takes effect

**Found by** the model tester `operator`, with `operator-refused-declare-lost-revives-token`.

**Symptom.** A revoked token returned and a block vanished.

**Cause.** The nodes counted as lost before validation, for the whole term, so a leader on an old disk recovered without any node.

**Fix.** The change is validated on a copy of the state first. An uncommitted declaration expires 12 s after its last request. A refusal that only the recovered state causes ends the term, so recovery starts again.

**Test.** `TestRefusedLossDeclarationDoesNotCompleteRecovery`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One more plan per command. If a quorum needs several lost nodes, one command must name them all.
