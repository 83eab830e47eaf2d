# Bug 519: reads of blobs in doubt slow down all reads

- **Found by** the model tester `doubt`, with `doubt-resolution-storm-slows-reads`. 33ef0e1 caused it.
- **Symptom.** While a node was down, reads of 200 blobs with a commit in doubt raised the median latency of other blobs from 7 to 93 ms.
- **Cause.** Each owner's vote asked all owners and failed at once, and the gateway repeated it after 20, 40, 80 ms and so on.
- **Fix.** After a failure, a node first asks only the owner that caused it. A failed resolution takes at least 400 ms. Success still needs a complete round, so no answer changes.
- **Test.** `TestReadsOfABlobInDoubtQueryOnlyTheSilentOwner`. No test covers the delay.
- **Measured** once each, on an overloaded machine. With the first change alone, the median went from 22 to 98 ms. With both, it went from 5 to 6 ms.
- **Cost.** A vote that joins a failed resolution waits for up to 400 ms.
- **Limit.** Such a read still repeats its lookup until its deadline. The nodes' CPU time per read is 17 ms, against 2.5 ms for a plain 404, so the script's limit of five times still fails.
  That breaks no promise. None limits CPU time, and the other reads were no longer slowed. Every undecided lookup, as with over `f` failed shards, polls the owners with the same backoff until the read's deadline of 0.8 s.
