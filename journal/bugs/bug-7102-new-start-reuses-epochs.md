# Bug 7102: a cluster that started anew on new machines reused its epochs

- **Found by** a tester, at d74b435e, with `floor-returned-node-rolls-back-new-cluster`.
- **Symptom.** The cluster continued in epoch 2. One node returned with epoch 13, and all reads and writes got 503.
- **Cause.** Only the declaration of a running node skipped the epochs, and a new machine reports no empty disk.
- **Fix.** Any declaration that completes a recovery without a confirmed committee skips them.
- **Test.** `TestNodeFromBeforeANewStartChangesNoState`. The script passes.
- **Cost.** A new cluster that declares a member lost before its first epoch starts at the Unix time too.
