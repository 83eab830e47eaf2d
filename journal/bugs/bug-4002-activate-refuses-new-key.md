# Bug 4002: `activate` called a node's new key not enrolled

- **Found by** the model tester `restore`, with `restore-activate-refuses-new-key`.
- **Symptom.** The command failed directly after the start of a node with new keys and its earlier data directory.
- **Cause.** The node looked for its key in its outdated committee, and the leader took that report as final.
- **Fix.** While the report is of an earlier epoch, the refusal is temporary, so the command repeats its call.
- **Test.** `TestActivationWaitsForANodeToLearnOfItsNewKey` fails without the fix and passes with it. The script passes.
- **Cost.** None known.
