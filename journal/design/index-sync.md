# Syncing indexes and collecting without reading them whole

Later changes and results are in [full-node-rotation.md](full-node-rotation.md).

## Problem

Measured on the first version, with a million pairs on a node: an epoch that moved nothing scanned every index (1.6 CPU s), 1,000 missed writes cost
35 MB of sync, `list` took 68 CPU s, and replacing the node took 174 s and 311 CPU s, because signatures were checked at 2,000 a second per thread.
Collecting 50,000 expired blobs filled every core for 3 s and raised the read p99 7 to 16 times. The digests were XORs of signature prefixes, which
a peer can forge, and a blob's references were all in one bucket.

The limits: a difference of `d` records among `n` needs about `d log n` hashes. A new owner must receive and check 2.6 million records, so at the
18 µs of a batched check it needs 47 CPU s. An epoch needs to read only what has expired.

## The trie

| Choice | Alternative, and why not |
|---|---|
| Hashes cached per trie node, and invalidated by a write | Updating them in the write would read up to 64 records for each commit. They are recomputed before any answer, so the fence holds. |
| The shape depends only on the records: a prefix with over 64 has children, and an only child replaces its parent | With a fixed depth, a blob with 100,000 references is one leaf. |
| A query carries 8 bytes of each signature in the asker's leaf | Sending the whole leaf costs 39 records, about 6 KB, for each missed write. |
| One method for small differences and for a first sync: a peer that has nothing gets up to 1,024 records for a prefix | A second listing with its own cursor. That remains only for format 1. |

Requests and replies for 1,000 missed writes (`TestTrafficOfMissedWritesIsLogarithmicInTheRecordCount`), of which the records themselves are 156 to 176 KB:

| Records | Each of its own blob | All references of one blob |
|---|---|---|
| 6,250 | 216 KB | 256 KB |
| 100,000 | 518 KB | 636 KB |

A lying peer could invent branches forever, since nothing verifies before a leaf. A trie has fewer branches than records, so a comparison fails
once the branches exceed the local records by what 256 open paths can hold.

That limit still left a liar 25,000 branches, and each reply within 500 ms renewed its pull's lease on the partition, so one liar blocked a new owner's sync
for hours (`TestLiarWithAnEndlessTrieDoesNotBlockAnIndexSync`). Now the waits of a pull add up, and only new records renew its lease, by 1 ms each.

## Signatures

| Records in a batch | 1 (standard library) | 4 | 16 | 1,024 |
|---|---|---|---|---|
| µs per record (`BenchmarkVerifyRecords`, one run on a busy machine) | 70 | 37 | 29 | 18 |

Earlier trials had 55 for the standard library, 38 for `ed25519consensus` and 16 for `curve25519-voi`, which is used. A batch uses the cofactored
equation. **Wrong guess:** that single checks could keep the standard library's, since the two differ only for signatures that the key's holder constructs.
A retired key may be stolen. One node then accepts such a record in a batch, and another rejects it alone, accuses the first and never counts its index.
So both use the cofactored equation.

Skipping the check where `f + 1` shards agree on a hash was not built. Under steady uploads their roots differ, so it needs agreement on every subtree, and each
skipped record would still have to be checked before a pair is collected. It is the remaining headroom: 16 to 18 µs a pair.

## Writing the index in order

**Wrong guess:** that pulling all 16 partitions at once, each from another peer, would be fastest. Every flush of Pebble then covered the whole key range, so
level 0 piled up, lookups crossed all of it, and writes stalled. A few pulls of adjacent partitions now run at a time, and verify their pages in parallel. The scan likewise
fills the queue from the first partitions, and batches of entries share one iterator. With a million pairs on a busy machine, one run each, these together took
a replacement from 44 s and 200 µs a pair to 27 s and 104 µs. They were not timed apart; in the profile, point lookups fell from 24% of the receiver's samples to 8%.

## Epochs and expiry

What a scan has found now outlasts the epoch. It is lost only for a shard that the node stops desiring, and for a partition that receives records while its
index is not fresh. The collector keeps, for each range of about 40 IDs, the earliest time at which something in it expires.

| Option | Why not |
|---|---|
| The earliest expiry in each trie node | A record outlives its pairs by 7 days or forever, so the due time depends on pairs, which the trie does not cover. |
| A heap of every expiry | 40 bytes for each of 2.6 million blobs. |
| 256 ranges per partition | With a 30-day `ttl`, an hour's expiries fall into 58% of them; with 4,096, into 5%. |

All nodes collect the same blobs in the same second, so cheap deletions do not suffice. The collector sleeps 19 times as long as it worked. That needs no signal, and a
busy core slows it by itself. A full scan every 6 hours covers any change that no hint reported.

## First results

`gimbal-lab density` at ca3adc0: four nodes of 2.6 million tiny pairs and one standby, in memory, **all on one machine of 8 cores**. One run.

| | Result | Target |
|---|---|---|
| From the start of all four nodes until they vote | 11.7 s; 340 MiB | ready in 10 s |
| Index pages that a node receives for 1,000 missed writes | 791 KB, as with a million pairs | logarithmic |
| An epoch that moves nothing | no entry read; 0.06 CPU s per node in 10 s | independent of the count |
| `list` | 178,000 blobs/s; 27 µs of CPU each | 200,000: **missed** |
| Replacement: accepted; complete; released | 50 s; 56 s; 73 s | 30 s: **missed**; 90 s |
| CPU per pair over both nodes; with the release | 81 µs; 91 µs | 50: **missed** |
| Peak memory of the source and the receiver | 456 and 411 MiB | 512 |

The receiver's profile of the first 40 s has 117 CPU s: signatures 37, Pebble's flushes and compactions 14, streams and their commits 12, garbage collection 8, the scan 7, and rehashing 5. It used
only three cores. Describing each prefix once and pulling four partitions at a time (038251c) then took the acceptance of 650,000 pairs from 14.2 to 11.5 s, one run each. That is still about 45 s at full size, and what
else makes it wait was not found. The headroom in CPU is the signatures, and writing each entry once instead of twice, as a record and then with its pair. `list` spends about 16 of its 27 µs on signatures, and has 8 threads.

50,000 blobs expire at once under 500 reads/s, with 16 nodes on those 8 cores (`--nodes 16 --shards 16 --partitions 256 --blobs 60000`):

| The collector's share of a core | Control p99, ms | Worst 10 s, ms | Ratio | Duration |
|---|---|---|---|---|
| **A twentieth**, two runs | 3.0, 3.1 | 10.2, 11.8 | 3.4, 3.8 | 41 s, 30 s |
| A hundredth, one run | 3.5 | 6.9 | 2.0 | 141 s |

The target of 1.5 is **missed** by both. Sixteen collectors take 0.8 of the 8 cores, and the index flushes and hole punching that follow are outside that share. A twentieth stays, because a hundredth
would also make a full node's first scan take five times as long, and delay the space of a bulk deletion.

## Reads during a mass expiry

All later runs are on 8 cores of a shared machine, one run each. Its speed varied by a quarter between runs: the same signature code took 31 to 39 CPU s.

A p99 and the nodes' CPU time for each second showed three causes. The collector took 32 µs per blob in three index iterators, which doubled the nodes' load. All 16 nodes
flushed and compacted their index within the same few seconds, with a p99 of 24 to 66 ms. And all erased the pairs within 2 s, which the run did not always measure; it now continues until erasure has ended.

| Changes, cumulative | Control p99, ms | Worst 10 s | Ratio | Worst second | Duration |
|---|---|---|---|---|---|
| 6a2f228, two runs | 3.6, 3.4 | 13.7, 14.7 | 3.8, 4.3 | 46 (second run) | 40 s |
| Batches of 32 blobs, 2,000 blobs/s | 3.3 | 9.1 | 2.8 | 66 | 41 s |
| Paced tables, and 2,000 erasures/s (`perf` ran during the worst 10 s) | 3.4 | 6.3 | 1.9 | 7.5 | 42 s |
| 500 blobs/s | 2.6 | 4.2 | 1.6 | 14 | 113 s |
| **500 erasures/s too** | 3.5 | 4.5 | 1.3 | | 112 s |

The last run meets the target of 1.5, but does not establish it: its worst 10 s are no better than those of the run before, and its control was slower.

**Wrong guess:** that batches would make a deletion eight times cheaper. A node that sleeps between batches has cold caches, and still spends about 25 µs per blob, everything included. So the rate had to fall too.
It rises with the node's record count, so that the pauses for a full node take 30 minutes.

Tables are written at 32 times the recent rate of the WAL, and at least 4 MiB/s, so a sync or a handover is not paced at all. Two other rules were rejected by reasoning. A credit per WAL byte accumulates
while the memtable fills, and then pays for the whole flush. A fixed share of a core would stall writes during a handover.

Deletions through the gateway use the same collector, but were not measured.

## The cost of a replacement

**Why the receiver used only three cores:** a local cluster of five nodes on 8 cores gives each three threads. The acceptance was limited by CPU time, and nothing waited.

- The library's batch verifier has a term with a 253-bit scalar for the key of every signature. With one term per key, signatures fell from 20 to 12 µs per record in the profile, of which
  5.6 decode the point. Records of different gateways now share a batch: 17 µs with 200 keys, where batches of four take 37.
- The copy of a table's unsynced bytes grew by `append`: 45% of the receiver's allocated bytes, and about 3 µs per pair. It is now pooled chunks of 32 KiB.

| Changes, cumulative; 2.6 million pairs | Accepted, s | Complete, s | µs per pair | Signatures, CPU s | `list`, blobs/s |
|---|---|---|---|---|---|
| First results | 50 | 56 | 81 | | 178,000 |
| Those two, and less work per listed blob | 28.7 | 41 | 60 | 31 | 231,000 |
| Index blocks of 16 KiB, sorted batches, pooled pages, interpolation in the location table | 28.1 | 53 | 76 | 39 | 223,000 |
| The same with one level below level 0; not kept | 24.0 | 43 | 59 | 33 | 247,000 |
| The third row, with level 0 compacted at twice the depth; not kept | 26.1 | 47 | 65 | | 213,000 |
| **The third row again, with a new corpus and `--expiring 0`** | 25.9 | 47 | 65 | | 256,000 |

The third row ran while the machine was slow, and shows no gain in total. Relative to the signatures, its batched lookups fell by a third and its scans by a quarter.
Compactions wrote 4.2 GB. A single level only lowered that to 3.4 GB, and would make each compaction of random uploads rewrite the whole index.
A deeper level 0 lowered it to 2.4 GB, with no gain in CPU time. In the last run, the nodes voted 8.4 s after their start, and peaked at 433 and 381 MiB.

The target of 50 µs is **missed**. The profile of the second row, in µs per pair:

| Work | µs | Headroom |
|---|---|---|
| Receiver: signatures | 11.8 | All, where `f + 1` shards agree on a hash; not built |
| Index compactions | 5.6 | Perhaps half, if tables ended at partition boundaries; not measured |
| Index batches and flushes | 3.4 | Half, if each entry were written once |
| Streams, verification and commits | 8.9 | 1.6: each entry is read again after its commit |
| The scan; the trie; merging records | 3.0; 1.9; 1.9 | 4, if the first two used the received pages |
| Source: reading pairs | 5.6 | 1.0 opens the segment for each call |
| Both: the release, part of which precedes the completion | 4.9 | |

The rest is the Go runtime, the transport and the source's other work. Skipping signatures is the only single change that would reach the target.

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/protocol.md) has the outline.

A node follows the index of each partition in which it owns a slot, will own one, or has not yet released one. It hashes the index's records
in a trie over their ID and reference: a leaf has at most 64 records, and any other trie node 16 children. Two nodes compare their
roots, descend where the hashes differ, and send only the records that the other lacks. A first hash covers the roots of all the partitions that they share. Each new
record's signature is checked, in batches. In format 1, an XOR digest stands for the root hash.

A new owner's round starts after a random delay of up to 0.8 s, or as soon as a read needs its vote. The controller batches acceptances for up to 1 s, unless a
partition lacks its quorum without them. A round starts when the process starts, when the node gains a slot, and every 14 to 22 s. In between, the node compares
with up to two random peers about every 2 s, which finds missed writes.

From format 2 on, a node ignores a record of a retired writer key if `2f + 1` shards lack it, and a gateway reads or builds on one only if `f + 1` hold it. A write ignores that key's
reservations from its fifth lookup on.
A node defers such a record while fewer than `2f + 1` shards answer and fewer than `f + 1` hold it. A node that holds one hears of it from the peers that ignore it. It repeats the check, and atomically restores the records that it had replaced.
A new owner asks `f + 1` shards about each such record, which is about 4 KB of traffic per record with 64 shards.

If `2f + 1` shards answer and do not refute it, the node merges the record only if `f + 1` hold it or have lost their index. Otherwise it is *undecided*: it may be certified or forged.
The node stores up to 131,072 such records beside its index, and checks them again every 5 s. A round counts no peer that offers more.

| Request | Effect of an undecided record |
|---|---|
| Index sync | The peer gets it with the digests, in pages of 1,024, and checks it before it counts that index. |
| Record check | The node denies it only for shards that have denied it before, since an earlier owner of any other may have acknowledged it. |
| Read | The node abstains if the record would change the answer. It sends no revocation list from which the record would be missing. |
| Lookup of a write | The record bounds the generation. A shard that cannot deny it votes with it, but is not among its `f + 1` holders. |

If a write has no quorum without such votes after 1 s, it commits above their records, and keeps their expiry. A deletion always can. An upload or addition must conflict with the visibility of neither
state, and an extension or publication also needs the reference to be live in both.
