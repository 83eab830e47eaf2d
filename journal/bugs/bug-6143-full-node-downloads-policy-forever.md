# Bug 6143: a node that cannot store a large blocklist downloads it every second, and delays epochs

- **Status:** fixed.
- **Found by** limiting the file size of three of ten nodes, with 190,000 blocked IDs. `rotate` took 4.3 to 4.4 s in three runs.
- **Cause.** Such a node reports its old version, and the ID of the new policy that it holds in memory. No delta starts at the latest policy, so each retry got all 7 MB.
  One such transfer fills the nodes' window, and a witness gets no checkpoint while it waits for that.
- **Fix.** The update for the latest policy is an empty patch, on which the node writes its copy again. `rotate` took 0.4 to 1.0 s.
- **Test.** `TestNodeThatCannotPersistItsPolicyRetriesWithoutATransfer`.
