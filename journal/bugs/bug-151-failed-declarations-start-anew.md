# Bug 151: two failed `declare-lost` commands started the cluster anew

**Found by** the model tester `rollout`, with `rollout-refused-declare-lost-starts-anew`.

**Symptom.** Every process ran on an empty directory, and one node was down. `declare-lost` failed for the running nodes, and was refused for the absent one. The cluster still started anew, in an epoch that outranked the disks that were mounted later.

**Cause.** The first declaration stayed in the nodes' sessions after its command had failed. The second completed the recovery, and was then refused by the cause of bug 366.

**Fix.** A leader that has not recovered records a declaration only if it completes the recovery. Otherwise the error lists the missing nodes.

**Test.** `TestFailedLossDeclarationsDoNotStartTheClusterAnew` fails without the fix and passes with it. With the fix the script passes, and its cluster stays in its epoch.

**Cost.** One command must name all the nodes.
