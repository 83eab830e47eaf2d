# Bug 8706: one flipped bit on one controller stopped all of them

- **Found by** a tester, at 8ba071f7, with `final-operator-damaged-controller-keeps-leading`.
- **Symptom.** After a restart of all controllers, none led again. Each logged `parse the stored state`, also after the damaged directory was emptied.
- **Cause.** etcd has no checksum of a value, and a new generation started from the damaged one. Every term then failed to load it, so nothing replaced it.
- **Fix.** A leader treats a damaged value as an empty store, logs that, and recovers from the nodes. Damaged means that it does not decode, or that one document's signature fails while another's verifies.
  The state of another cluster or of a later release is still refused.
- **Test.** `TestLeaderRecoversFromADamagedStoredState`, `TestLeaderRefusesAnIntactStateThatItCannotParse`. The script passes.
- **Cost.** The same as emptying all controllers: recovery needs a quorum of witnesses, and what only the controllers had stored is lost, even if another controller's copy was intact.
- **Not covered.** Damage to all three documents looks like another cluster's state. Empty all controllers then.
