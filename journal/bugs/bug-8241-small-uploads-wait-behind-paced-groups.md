# Bug 8241 (fixed): small uploads waited for seconds behind one paced upload

- **Found by** a tester of the upload pacer, with `test-uploads-refusals`.
- **Symptom.** Beside reads on busy cores and one upload of 100 MB, uploads of 1 KB took 6 to 15 s.
- **Cause.** A connection sends its calls in order, and the large upload had four groups queued for each node, which left at the pacer's floor.
- **Fix.** While the pacer delays writes, the calls of an upload of one stripe go first. The slowest of 14 such uploads took 0.9 s, against 9.2 s before (one run each).
- **Not chosen.** Removing the pacer, without which [uploads raise the p99 of reads](../design/uploads-beside-reads.md#full-size) from 86 to 314 ms. A priority at all times, with which small uploads could starve a large one on slow links.
- **Test.** `TestSmallUploadOvertakesThePacedGroupsOfALargeOne`.
- **Cost.** Small uploads that alone exceed the paced rate left nothing to larger ones, until [bug 8247](bug-8247-small-uploads-starve-larger.md).
- **Limit.** Uploads above one stripe keep their order. Several large uploads can also hold the encoding memory, for which a small one waits in turn.
