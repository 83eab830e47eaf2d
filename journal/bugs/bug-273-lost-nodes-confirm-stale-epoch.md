# Bug 273: witnesses that were declared lost confirmed an outdated committee

- **Found by** the model tester `witness`, with `witness-lost-nodes-confirm-stale-epoch`.
- **Symptom.** The epoch did not jump after a total loss, so a revocation did not void a certificate of a lost epoch.
- **Cause.** The confirmation counted lost nodes as intact, and only the declaration of a running node caused the jump.
- **Fix.** Lost nodes confirm nothing, and a lost witness of an unconfirmed committee causes the jump.
- **Test.** `TestLostWitnessesDoNotConfirmACommittee` fails without the fix and passes with it. The script passes.
- **Cost.** The epoch number also jumps when a new leader's own store was current.
