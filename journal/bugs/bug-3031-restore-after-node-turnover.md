# Bug 3031: a backup was unusable after all its nodes had been replaced

- **Found by** the model tester `operator`, with `operator-restore-after-node-turnover`.
- **Symptom.** After the loss of every disk and `restore`, `declare-lost` failed with `no available node with a weight above 0 remains to own slots`, and `enroll approve` with `it has not heard from two thirds of the nodes`.
- **Cause.** The declaration needed a member that could gain the slots, and an enrollment needs the recovery that only the declaration completes.
- **Fix.** A declaration that names a later node, which bug 187 made possible, starts an epoch that moves no slot. The operator then enrolls and activates the later nodes.
  Without a backup there is no committee to continue, and no state to keep. That declaration is still refused, and the error now names the three ways forward.
- **Test.** `TestRestoreSucceedsAfterEveryMemberOfTheBackupWasReplaced` fails without the fix and passes with it. The script passes once its declaration names the later nodes, as bug 187 requires.
- **Second fix.** The model tester `term` showed, with `term-declaration-hides-later-nodes`, that a declaration of only the backup's members still got the first error.
  It now gets the list of the later nodes. The test is `TestDeclarationOfEveryMemberListsTheLaterNodes`.
- **Cost.** Until the activation, every witness is a lost node, so only the controllers store the state. No format changes.
