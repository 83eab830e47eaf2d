# Bug 5960: lean repair starves on busy cores

- **Found by** `gimbal-lab check --layout lean`, which did not recover within 2 minutes. Seed 5962 on three shared cores repeated that, and the metrics showed nodes with
  hundreds of missing pairs at the pacer's minimum of 64 KB/s. Even at 45% core load, a `rebuild-node` had run at that minimum: 26 Mbit/s over 44 nodes.
- **Cause.** The pacer counts fetched bytes, and a lean group costs 4.9 MB, so it admitted one every 77 s. Claims last 30 s, so the recipients discarded each shared group.
  An attempt that only found its pair claimed, or already supplied, cost the same 77 s. The latest started pair also ran first, so the claims of earlier ones expired behind it.
- **Fix.** A node starts one batch without the pacer after 2 s without any. Attempts that fetch nothing do not count, and started pairs take turns. The floor costs at most 2 MB/s for each node.
- **Later.** Only started pairs skip the pacer, since [its minimum now rises](bug-5901-pacer-starves-work.md).
- **Test.** `TestLeanRebuildEndsOnSaturatedCores`: before the fix, a node had none of its 6 pairs after 2 minutes. Now each group is decoded exactly once.
