# Clients: verification at the speed of curl

## Problem

The clients must verify every byte, resume after any interruption, and still not be slower than curl, which does neither.

## Hashing beside the transfer

A download reads into 1 MiB blocks, writes each read to the file at once, and hashes full blocks on up to eight other
goroutines. A block is a BLAKE3 subtree, so the order does not matter. The file is always a prefix of what arrived, so
its length is all the state that a resume needs. Parallel range requests were not built: they need a map of finished
ranges on disk, and one stream already keeps up with curl. An upload hashes the file while it sends it, and compares
afterwards; hashing first, to name the ID in the URL, would add a serial pass.

## Start-up decides small transfers

Transfer time was never the gap. In the first run of `scripts/benchmark-clients.sh`, `gimbal get` took 45 ms for 200 KB
against curl's 18 ms, and was about 30 ms behind at 10 MB too. `GODEBUG=inittrace=1` showed 28 ms of package
initialisation before `main`, half of it etcd registering its metrics.

| Option | Result |
|---|---|
| No garbage collection during start-up (`GOGC=off`) | `gimbal version` 36.6 ms instead of 41.0 ms; `curl -V` takes 15.6 ms. Not enough. |
| Run client commands from an `init` that precedes etcd's | Rejected at first, because the order follows import paths and a new dependency could undo it. Built later, with a test of the order: see below. |
| A second program without the servers | 13 ms for the same download, and 14 MB instead of 42 MB. Chosen: `gimbal-client`. |

For the same reason package `client` parses the cluster key itself: importing
`identity` linked Pebble's file system and an error reporting SDK into every caller.

### Skipping the servers' initialisation

Users type `gimbal`, so its delay mattered after all. Mean (standard deviation) in milliseconds of `get` for 200 KB, 100 runs
each under hyperfine, on one 8-core virtual machine:

| Build | Time |
|---|---|
| `gimbal` before | 43.1 (3.3) |
| Client commands run from the `init` of package `faststart`, with a parser for those commands alone | 22.5 (1.5) |
| And `GOGC=400`, so that the heap that initialisation left does not start a collection | 19.9 (1.5) |
| `gimbal-client` | 11.7 (0.9) |
| curl | 16.8 (1.6) |

The rest cannot be skipped in one program. Go initialises the lexically first package whose imports are ready, so the
protobuf registries under `go.etcd.io` and `google.golang.org` precede `net/http`, which the client needs. And the controller cannot
move to a second program, because `go run ./cmd/gimbal up` must work by itself.

So `gimbal-client` stays. It is 14 lines, it is the only one of the two that beats curl on a small blob, and it builds for Windows.

## Many small uploads

200 files of 200 KB took 13% longer than with curl. The client uses 0.55 s of CPU for them against curl's 0.2 s, for hashing and about a
dozen signatures per certificate, and in that benchmark it took this time from the cluster's cores.

| Change | Seconds, five runs in random order |
|---|---|
| curl, 16 at a time | 1.26, 1.49, 1.52, 1.67, 1.69 |
| 16 at a time | 1.49, 1.53, 1.57, 1.58, 1.68 |
| 32 at a time (chosen) | 1.25, 1.42, 1.45, 1.50, 1.54 |
| 64 at a time; it would let eight clients fill a gateway's 512 upload slots | 1.18, 1.22, 1.23, 1.41, 1.54 |

curl gains from 32 as well, and stays 6 to 20% ahead while both share the cluster's cores. With two cores for the client alone, the
difference is -4 to +5% for `gimbal-client`; the benchmark now runs that way.

A wrong guess was that net/http's writes of 32 KiB slow uploads down. Writes of 256 KiB (8152743) changed the medians from
96 to 94 ms for 10 MB, 1,116 to 1,067 ms for 100 MB and 1,688 to 1,625 ms for the 200 files, all within the noise, and were removed.

## Checking a certificate without the cluster key

A client that has only a URL and a token could check nothing. Certificates now name the key that signed their committee,
for 34 bytes. Checking against that key finds a missing quorum, a wrong blob and corruption, though not an impostor;
`--cluster-key` closes that, and `gimbal verify` always needs a key.

## Standard output

A plain BLAKE3 ID verifies only at the end, and a pipe cannot take bytes back. So `get` buffers by default and pays one
copy; `--stream` is the faster, weaker mode.

## Uploads that are interrupted

In an earlier trial, an upload of 40 MB at 1 MB/s gave up after two cuts, because the second attempt alone outlasted the retry
budget of 30 s. Renewing the budget on progress, as downloads do, would never end: an upload starts from its first byte each
time. Instead the time spent sending is not charged, so the backoff alone ends it, after ten attempts or more.

A rerun of a directory sent every file again. `put` now hashes each of several files first and asks for a reference without
content. A local list of finished files was rejected, since it cannot know of a deletion and yields no fresh certificate. The
request is tried once, and any failure leads to the upload, which is also how a lost blob is restored. A single file skips it.

## The browser

- `new Blob` succeeds even when Chromium has no space for it, and only a read fails. Each part is now read once, so 600 MiB in a
  new profile ends with `too_large`.
- Chromium queues the seventh request to a host, and its stall timer ran meanwhile. A limit of six in the client would
  slow HTTP/2, and counting any other download's progress could hide a dead request forever. So only the progress of *earlier*
  requests, a finite set, defers the timer.

## Against curl, in the first version

Median milliseconds for a whole process, in each of three runs of `scripts/benchmark-clients.sh BINARY_DIRECTORY /dev/shm`
on an 8-core AMD EPYC virtual machine. A default `gimbal up` has six cores and the client two, with data and files in memory.
curl 7.88 verifies nothing, and also uploads 32 files at a time. The cluster limits uploads, and single runs vary by a third.

| Transfer | `gimbal-client` | `gimbal` | curl |
|---|---|---|---|
| get 200 KB | 8, 7, 7 | 13, 12, 11 | 12, 10, 8 |
| get 10 MB | 20, 19, 21 | 23, 25, 25 | 21, 20, 23 |
| get 200 MB | 111, 136, 147 | 115, 159, 145 | 177, 195, 167 |
| put 200 KB | 22, 18, 21 | 27, 21, 26 | 25, 19, 23 |
| put 10 MB | 58, 54, 54 | 63, 56, 56 | 51, 55, 53 |
| put 200 MB | 1495, 1601, 1594 | 1576, 1747, 1636 | 1422, 1751, 1456 |
| put 200 files of 200 KB | 859, 676, 633 | 872, 753, 637 | 894, 647, 614 |
