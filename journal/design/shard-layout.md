# Shard layout and the coding kernel

## Problem

A blob must survive a third of its shards, a lost sliver pair must be repairable with traffic close to its own size,
and any range must be verifiable against the plain BLAKE3 ID. Blobs start at 200 KB, where per-shard overhead decides
the storage cost, and reads are paid for per message and per decoded byte.

## Shards are not nodes

One shard per node gives the best tolerance, but at 1,000 nodes a 200 KB blob is 334 x 667 symbols of one byte, every
shard stores 64 KB of sliver hashes, and a read is 334 messages. So the shard count `n` is fixed (64 by default, at
most 256, one GF(2^8) code) and 256 partitions spread the shards over any number of nodes.

## Stripes, groups and symbols

- A stripe is a power of two, so it is a BLAKE3 subtree. A read decodes, hashes once and compares with a chaining
  value. No sliver is hashed on that path.
- Symbols have the minimal size, not a multiple of 64. At n = 64 a 200,000-byte blob has 212-byte symbols; rounding
  them to 256 would store 5.3x before metadata instead of 4.4x.
- Sliver hashes cover a group of 4 MiB. Every shard stores all of them, 4,096 bytes per group at n = 64, which is 6% of
  the content over all shards. Hashes per 256 KiB stripe would be 100%. The price is that finding a faulty node takes
  a whole group from `f + 1` shards, which happens only after a decode fails.
- A proof lists one chaining value per stripe in the range and per subtree beside it. That is half the size of sending
  the parent nodes, as Bao does. The tree is stored in pre-order and read in 4 KiB windows: one read up to 65 stripes
  and at most 8 for 2 GiB.

Stored bytes per content byte at n = 64, by arithmetic, with 512 bytes per pair allowed for the record, index entry and
checksums (`TestStoredBytesMeetTheTargets`):

| Size | Stored | Target |
|---|---|---|
| 200,000 B | 5.90 | 6 |
| 1 MiB | 4.71 | 5 |
| 4 MiB | 4.50 | 4.8 |
| 4 MiB + 1 | 4.56 | 4.8 |
| 2 GiB | 4.49 | 4.8 |

At 200 KB the sliver hashes alone are 1.3x. Truncating them to 16 bytes would save half of that, but an uploader could
then find two slivers with one hash in 2^64 steps, so they stay at 32.

## Decoding

A ranked read gets a different set of slivers almost every time, so a cache of inverted matrices would only grow.
Decode rows come from the Lagrange formula in O(k^2) table look-ups.

Two ways to apply them are in the code. The library (`WithCustomMatrix`, one goroutine) reaches its GFNI routines for
more than 10 inputs only by starting goroutines, and builds an encoder per matrix. The kernel is 90 lines of assembly
that compute 4 outputs by 256 bytes at a time, with masked tails. Microseconds on one core of an AMD EPYC (family 26)
on a shared machine, three runs each (`go test -bench . ./internal/erasure`):

| n | Decode 256 KiB, kernel | Library | Library allocations | Encode 4 MiB, kernel | Library |
|---|---|---|---|---|---|
| 16 | 13, 12, 12 | 11, 12, 12 | 20 | 2,369, 2,535, 1,928 | 1,384, 1,189, 1,013 |
| 64 | 36, 29, 39 | 126, 116, 113 | 53 | 4,357, 4,134, 4,797 | 8,691, 7,201, 6,759 |
| 100 | 63, 46, 50 | 227, 191, 196 | 74 | 6,412, 5,045, 5,650 | 9,474, 9,149, 13,261 |
| 256 | 154, 158, 193 | 670, 551, 576 | 162 | 13,085, 11,982, 12,033 | 34,521, 34,589, 23,987 |

The kernel allocates nothing and wins from n = 64 up. At n = 16 the library encodes twice as fast, because its whole
matrix fits one routine; that is not the default, so the kernel is used wherever the processor has GFNI and AVX-512.
Other processors use the library, and a property test holds the two to identical bytes.

Hashing a stripe takes 41 to 53 us (serial `guts` calls, no allocation). Decode and verify together cost about 0.3 CPU
seconds per GB at n = 64.
