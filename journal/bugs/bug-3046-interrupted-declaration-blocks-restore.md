# Bug 3046: an interrupted `declare-lost` could not be repeated

- **Found by** the model tester `term`, with `term-interrupted-declaration-blocks-restore`.
- **Symptom.** In the state of bug 3031, the command was killed just after its request arrived, and the controller restarted. Repeating it failed with `node "n20" is not a member`, and no enrollment worked.
- **Cause.** The leader had recovered on the uncommitted declaration and started an epoch. The later nodes then no longer reported an empty store, which a declaration required of a node that is not a member.
- **Fix.** A declaration also accepts such a node once the leader has merged its documents. Had those held a later state, it would be a member.
- **Test.** `TestInterruptedDeclarationOfLaterNodesCanBeRepeated` fails without the fix and passes with it. The script passes.
- **Cost.** None. No format changes.
