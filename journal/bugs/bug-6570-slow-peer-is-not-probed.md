# Bug 6570: a peer that was slow is not probed while whole copies serve the reads

- **Found by** reading 7b23bf2e. The [rule](../design/copies-before-fills.md#the-rule) puts an owner first if it has lately added at most 2 ms, but its overhead changes only with a sample.
- **Cause.** `FastPeers` rejects a slower peer before `admitFill`, which sends the probes. The later `Peers` source is reached only if there is no copy to ask or its holder declines, and the sample of the slivers skips it.
- **Effect.** After one slow fill, a gateway reads that owner's small blobs from the nodes' copies, although fills would be faster again. Every answer is right. On one quiet machine, copies first had twice the median of fills first.
- **It ends by itself** once reads of large blobs or declined copies have probed the peer, so it does not last in a launch. On real processes with 3% of the copies failing, the share of fills did not fall in the 5 s around a pause of 1 s.
- **Fix.** `FastPeers` probes a peer that it rejects, after a quarter of the time since that peer was last fast, and at least every 30 s. So one slow fill is forgotten within a few probes.
- **Tests.** `TestPeerThatBecomesFastIsAskedBeforeAWholeCopyAgain` and `TestPeerIsAskedSoonAfterOneSlowFill` fail without it. `TestDistantPeerIsSeldomProbed` counts the probes.
- **Cost.** A gateway with 119 distant peers sends 4 probes a second after its first two minutes, by arithmetic. Probing at the usual interval would have been 125.
