# Review: lean as the default layout

Real processes ran with default settings, but without the gateway's cache, on a machine whose load was 200 to 450. The times therefore only indicate. The client compared the hash of every answer with that of its upload.
Each case ran once unless stated. No answer was wrong, and no blob was lost.

| Case | Result |
|---|---|
| 16 nodes; sizes 0, 1, 4 and 8 MiB ± 1, 50 of 4 to 12 MiB, and 300 MiB | The large blobs take 3.01 times their size. `ok-to-stop` allows 5 nodes and refuses 6. |
| 5 nodes wiped, then a replacement and a reshuffle during their repair, under reads and writes; then 10 nodes that were not wiped stop. Twice. | Everything reads from the remaining 24 shards. `at-risk` lists all blobs, and none as unreadable. |
| `init` with 15 nodes in 5 zones; a zone is evicted, with a restart and a reshuffle during the rebuild; then two more zones stop | Everything reads. |
| Writes that 5 nodes miss; 10 nodes wiped; only rebuilt nodes run; damaged segments; deletions during a repair. Twice. | Everything reads. |
| A decoder is paused or killed while it holds claims | The others finish in 34 s. After it resumes, its own last pairs take up to 38 s. |
| 1 node, with damage; 4 shards; 256 shards; `import --output` of lean files | All work. A large blob takes 2.1 times its size with 4 shards. |
| A wiped controller, a restored backup, and the loss of all disks, before and after `layout set` | The latest layout stays. |
| A cluster of 81d8f49 | It stays `full`, also after a wiped controller, and converts on request. |
| 2 saturated cores; a rotation, and at once 4 nodes are killed or paused, so that writes need the new owners. Four times. | No write failed. The first took 1.9 to 2.7 s. |
| 3 saturated cores; a replacement and a reshuffle | Both end, in about 250 and 147 s. 13 of 27,000 reads got 503, none near the start of an epoch. |
| 3 saturated cores; 2 nodes wiped | [Bug 6180](../bugs/bug-6180-pacer-charged-for-shared-decodes.md). |

The decoder's recycled buffers were also read for use after release. A cancelled call never reads its payload again, `WriteGroup` copies, and the sends end before the buffers return.

## Not changed

- **Missed writes return slowly on saturated cores.** Four nodes that were down for 10 s missed about 22 writes, and still had `missing_data` after 5 minutes. A restarted node has no hints, so its repairs are paced,
  and each batch costs 44 calls, or 2.8 s at the 256 KB/s of one thread.
- **A pair that has yielded for 30 s never shares a decode again.** After the helpers failed for 35 s, one blob with 16 missing shards took about 800 requests instead of 44. Letting such a pair claim the others, without yielding itself,
  gave 214 to 397. That was dropped, since only the blobs tried during the failure are affected: 100 blobs took 1,200 to 1,295 requests without it, and 1,200 with it, in 15 simulated runs each.

## Not tested

Limited links, lying nodes on real processes, and a new owner's vote beyond these writes and 10 reads of absent blobs.
