# The disk cache, model-tested

It found bugs 5320 to 5326. The runs used real processes on a heavily loaded machine, and compared the bytes of every complete response.

| Tried | Result |
|---|---|
| The fault check: seeds 5320 and 5321 with a disk cache on the edge, which is now its default; seed 5322 also on two gateways, with 2 MiB of memory cache | No violation in 120 to 180 s each. |
| A tmpfs of 32 MB, also filled by another user; a read-only one | No failed read. The cache shrank, and grew again. |
| ext4 on nbdkit at 1 MB/s, with 100% `EIO`, and a restart on it | No failed read. The slowest took 0.25 s on the slow disk, and 0.1 s on the failed one. |
| Four `SIGKILL`s under load, each with half the capacity | Within the new size after 4 s. |
| Running responses from the disk | A block ended one after 1 s, and deletions after 18 and 24 s. |
| Private blobs of up to 36 MB through three gateways and an edge, with ranges and fills | No file had their plaintext or ID, and anonymous reads got 404. |
| Deletions and blocks among 512,000 files on a tmpfs | All left within 81 s, for 5 s of CPU time with the sweep. |
| 600 stalled clients at 64 MiB of read memory | The accounted memory stayed within it, and the resident size below 240 MB. |
| A stream of 20 MiB at 80 ms with evicted stripes, in virtual time | At most about as slow as a miss. |
| Sweeps and purges with leases at 80 ms, in the simulation | Only the deleted blobs left. |

Left as they are:

- A start without the flag deletes the cache at once, since nothing would remove deleted content from it.
- Expired content waits for the sweep.
- A disk hit that finds the read memory full asks a gateway, which wastes that transfer.

Not tried: a real disk of terabytes, a power loss, and a disk that hangs under a real process.
