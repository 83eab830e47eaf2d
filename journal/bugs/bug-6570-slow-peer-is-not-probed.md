# Bug 6570 (open): a peer that was slow is not probed while whole copies serve the reads

- **Found by** reading 7b23bf2e. The [rule](../design/copies-before-fills.md#the-rule) puts an owner first if it has lately added at most 2 ms, but its overhead changes only with a sample.
- **Cause.** `FastPeers` rejects a slower peer before `admitFill`, which sends the probes. The later `Peers` source is reached only if there is no copy to ask or its holder declines, and the sample of the slivers skips it.
- **Effect.** After one slow fill, a gateway reads that owner's small blobs from the nodes' copies, although fills would be faster again. Every answer is right. On one quiet machine, copies first had twice the median of fills first.
- **It ends by itself** once reads of large blobs or declined copies have probed the peer, so it does not last in a launch. On real processes with 3% of the copies failing, the share of fills did not fall in the 5 s around a pause of 1 s.
- **Expected failure.** `TestPeerThatBecomesFastIsAskedBeforeAWholeCopyAgain`. It passes if `FastPeers` probes the peer that it rejects.
- **Not fixed,** because that adds up to 125 probes/s to each gateway whose peers are all over 2 ms away, as on the fleet, and the cost was not measured.
