# Bug 3052: A new leader refuses `declare-lost` while every remaining node is in maintenance or drained

- **Found by:** The model tester `declare`, with `declare-new-leader-refuses-declaration`, while testing bug 3050. c227f37 has it too.
- **Symptom:** 4 of 7 nodes were gone, the other three were in maintenance, and the controller restarted. `declare-lost --force` failed with `no available node with a weight above 0 remains`.
  Ending the maintenance and `enroll approve` failed with `it has not heard from two thirds of the nodes`, so writes kept getting 503. With drained nodes, `activate --force` failed in the same way.
- **Cause:** `declareLosses` validates the declaration's plan before quorums count it, and that plan needs a node that can gain slots. The commands that would provide one need a recovered leader, which needs the declaration.
- **Fix:** A declaration needs no plan while any node remains that is not lost. The slots move once one can gain them. This replaced the narrower `hasReceiverAwaitingEpoch`.
- **Test:** `TestNewLeaderAcceptsADeclarationWhileTheRemainingNodesAreInMaintenance`, which was the expected failure.
