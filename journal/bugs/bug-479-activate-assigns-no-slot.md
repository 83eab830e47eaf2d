# Bug 479: `nodes activate` succeeded without assigning a slot

- **Found by** a model fixer, who reproduced a tester's lead on real processes with `control-activate-assigns-no-slot`.
- **Symptom.** With 4 slots and 5 nodes, the command exited with 0 and the node remained a standby.
- **Cause.** A plan without a gain was refused only for a full disk.
- **Fix.** It is refused for any cause, unless the plan has a remainder.
- **Test.** `TestActivationFailsIfTheShareIsBelowOneSlot` and the script fail without the fix and pass with it.
- **Cost.** Ending the drain or quarantine of such a node needs `--force`.
