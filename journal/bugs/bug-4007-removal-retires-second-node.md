# Bug 4007: a removal retired a second node

- **Found by** the model tester `witness`, with `witness-removal-retires-second-node`.
- **Symptom.** In a cluster with surplus weight, `nodes remove n0` also took every slot from n1.
- **Cause.** A drained node reduces the surplus by its weight, but the planner gives a removed node the weight 0.
- **Fix.** The planner uses that node's weight in the previous committee.
- **Test.** `TestRemovalReducesASurplusFirst` fails without the fix and passes with it. The script passes.
- **Cost.** None.
