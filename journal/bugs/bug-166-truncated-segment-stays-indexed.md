# Bug 166: the other pairs of a truncated segment stayed indexed

- **Found by** the model tester `segment`, with `segment-at-risk-omits-truncated-segment`.
- **Symptom.** A read found a segment truncated, and the node repaired only that pair. `at-risk` was empty, and the same fault on two more nodes lost blobs.
- **Cause.** Only a read of each pair, the scrub or a restart found the rest.
- **Fix.** A dropped pair marks its segment, and a task reads the last block of every pair in it, starting within 2 s. A comparison with the file size would miss an active segment that a write has extended since the truncation.
- **Test.** `TestOneReadDropsEveryLostPairOfItsSegment`.
- **Cost.** After any damage, one scan of the segment's partitions and one background read per pair, and a second pass if the first drops a pair.
