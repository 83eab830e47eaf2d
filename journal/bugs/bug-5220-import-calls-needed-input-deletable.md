# Bug 5220: `gimbal import` said that needed files can be deleted

- **Found by** a model tester, on the programs.
- **Symptom.** It printed "The input can be deleted" and exited with 0 for four inputs: the store of a running node, which reported its own pairs as present; an empty
  mount point; a directory that contained `--output`; and an index whose references or deletions the cluster lacked, if the input had no pair of those blobs.
- **Cause.** The exit status only summarised the pairs.
- **Fix.** The first three are refused before any call. `F_GETLK` on the store's lock shows a running node of any release, and writes nothing. The index is reported as `restorable`.
- **Tests.** `TestImportRefusesAnInputThatMustNotBeDeleted`, `TestForgottenNodesGiveTheirDataBack`.
