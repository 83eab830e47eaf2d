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
| Run client commands from an `init` that precedes etcd's | Not built. The order follows import paths, so any new dependency could undo it. |
| A second program without the servers | 13 ms for the same download, and 14 MB instead of 42 MB. Chosen: `gimbal-client`. |

`gimbal` keeps the commands, and its delay. For the same reason package `client` parses the cluster key itself: importing
`identity` linked Pebble's file system and an error reporting SDK into every caller.

## Checking a certificate without the cluster key

A client that has only a URL and a token could check nothing. Certificates now name the key that signed their committee,
for 34 bytes. Checking against that key finds a missing quorum, a wrong blob and corruption, though not an impostor;
`--cluster-key` closes that, and `gimbal verify` always needs a key.

## Standard output

A plain BLAKE3 ID verifies only at the end, and a pipe cannot take bytes back. So `get` buffers by default and pays one
copy; `--stream` is the faster, weaker mode.
