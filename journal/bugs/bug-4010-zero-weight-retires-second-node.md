# Bug 4010: the weight 0 retires a second node

- **Found by** the model tester `fork`, with `fork-zero-weight-retires-second-node`.
- **Symptom.** In a cluster with surplus weight, `nodes weigh n0 --weight 0` also took every slot from n1. `nodes drain n0` did not. 253fbd9 retires a second node too.
- **Cause.** Only drained nodes reduce the surplus in `selectNodes`. The fix of bug 4007 covers removals, but a node with the weight 0 lacks `isDrained`.
- **Fix.** A serving node with the weight 0 reduces the surplus by its weight in the previous committee.
- **Test.** `TestZeroWeightReducesASurplusFirst` fails without the fix and passes with it. On real processes, where a standby of twice the weight had replaced a lost node, the next rotation took every slot from n1 only without the fix.
- **Cost.** None.
