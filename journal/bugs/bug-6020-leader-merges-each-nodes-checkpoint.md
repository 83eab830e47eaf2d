# Bug 6020: a new leader of 11,000 nodes serves most of them only after minutes

- **Status:** fixed.
- **Found by** the phase `restart` of `BenchmarkScale`, which had not ended after 5 minutes.
- **Cause.** A leader answers a node only once it has merged that node's checkpoint. Every node keeps one, of 300 to 700 KB at that size, and each merge decodes it and copies the whole state, one at a time.
  Until then the node gets no committee and no acceptance.
- **Fix.** The leader remembers the hashes that it has merged. Most nodes hold one of a few checkpoints, so the phase takes 3 to 5 s.
- **Test.** `TestLeaderCollectsEachCheckpointOnce`.
