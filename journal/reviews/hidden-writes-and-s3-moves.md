# Test of the fixes of hidden public writes, policies and S3's moves

A model tested the fixes of bugs 7304, 7357, 7503, 7525, 7555, 7556, 7730, 7770 and 7944 at 272e05c4, on the real programs unless stated.

| Bug | Find | State |
|---|---|---|
| [7980](../bugs/bug-7980-s3-deletion-by-d74b435e-is-not-moved.md) | A signed URL reads what d74b435e deletes during an upgrade | Fixed |
| [7981](../bugs/bug-7981-s3-key-of-a-lost-blob-refuses-writes.md) | The key of a lost blob refuses writes | Fixed |
| [7982](../bugs/bug-7982-s3-collectors-repeat-the-moves-of-a-write.md) | Collectors repeat the moves of a write | Fixed |
| [7983](../bugs/bug-7983-s3-publication-in-a-full-cluster.md) | A full cluster refuses publications | Open |

## What held

- **7304.** Four owners uploaded each content at once, publicly and privately, through three gateways, half of the time with a proxy's header and reservations. All 11,424 uploads got 201, and each reference stayed live and readable.
  One run had no fault, one had pauses, kills and rotations, and one also had a gateway and two nodes of d74b435e. No upload got more than two 428s. The slowest 1% took about 1.1 s, which matches the wait for another write's reservation.
- **7503, 7730 and 7770.** The scripts of 7500, 7730, 7770 and 7581 pass. The recovery of 7503 and the witness of 7944 were only read.
- **A write outage.** With two of four nodes down, a replacement, a deletion and a DeleteObjects got 503 after 34 to 55 s. All 11 moves were done 6 s after the nodes' restart.
- **7357,** by reading: `import` uses only pairs whose blocks are all intact, so it cannot use the pair that is erased.
- **Replaced tests.** The two tests of 7525 together are as strict as the expected failure, and that of 7730 is stricter. `TestS3SnapshotRepeatsNoWithdrawnPublication` keeps its assertions, but no longer repeats a change of the ACL, whose entry shares the checked code.

## Cost of 7525 and 7555

Other work saturated the cores. When single requests alternated between the two builds on one cluster, the median upload took 21.7 ms before and 22.5 ms after, and 16.4 and 16.2 ms directly after a deletion.
So the slower uploads in 7555's table did not repeat, and probably came from the changing load. A deletion took 3.6 and 34.3 ms, which is two sequential writes to the cluster. Neither path has a poll or a batch interval.

Requests per second of 48 clients for 600 keys, with three instances on PostgreSQL and four nodes. The load average was between 54 and 152, so small differences mean nothing.

| | Upload | Replacement | Publication | Withdrawal | Deletion | DeleteObjects of 1,000 keys |
|---|---|---|---|---|---|---|
| Before | 155, 148 | 87, 62 | 206, 155 | 202, 195 | 249, 400 | 2.9, 1.6 s |
| Before, with the background moves | | 69, 55 | | | 123, 124 | |
| After | 212, 142, 119 | 63, 50, 37 | 91, 96, 93 | 153, 135, 138 | 53, 63, 91 | 13.0, 15.6, 9.9 s |
| With the fix of 7982 | 169 | 60 | 129 | 170 | 96 | 17.2 s |

Not tested: lying nodes, and uploads that race with the expiry of a public reference.
