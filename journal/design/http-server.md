# The gateway's HTTP server

## Problem

The first version gave its listener to `net/http` and bounded nothing. In earlier trials, 1,100 idle connections under a limit of 1,024
descriptors froze the epoch, 15,000 clients crashed a gateway in 512 MiB, 19,000 slow ones held 5.2 GiB of socket memory, and 4,000 RSA
handshakes on two cores got most of an established client's reads refused. Cached reads took 1.8 times nginx's CPU time with cubic.

Figures are from 8-core AMD EPYC VMs that also ran the load, with variants alternating. The VMs drift by a quarter within minutes, so compare
only within a row's column position. *A small generator* was a throwaway closed-loop client that checked every body's CRC.

## Limits

| Question | Chosen | Rejected |
|---|---|---|
| A newcomer at the limit | Replaces a connection that has been idle for a second, never-used ones first; else 503 | `netutil.LimitListener` stops accepting, so the client hangs. Refusing without evicting lets idle connections lock everybody out. |
| Finding idle connections | A scan at the limit, at most every 50 ms | An LRU list takes a global mutex per request. |
| Socket memory | `TCP_NOTSENT_LOWAT` of 384 KiB, and one connection per MiB | A budget divided by the open connections: earlier connections keep what they took, so it is no bound. |
| Handshakes | A quarter of the cores, held only while computing; addresses take turns | A slot for the whole handshake lets a silent client keep it. |
| SIGTERM | Wait for every transfer that progresses | Any fixed timeout cuts some viewer. |

Two cores, 100 cold reads/s on four established connections, and 2,000 RSA-2048 handshakes a second for 2 s:

| | Slowest read, ms | Reads/s | Handshakes that failed |
|---|---|---|---|
| `40aec3d` | 1,018, 906, 1,180 | 31, 35, 24 | 0 |
| With the queue | 22, 22, 23 | 97, 93, 93 | 0 |

15,000 clients that requested 800 KB each and stopped reading, once each. The gateway was shown a cgroup limit of 512 MiB, which was not
enforced. Socket memory includes the clients' side.

| | Served | 503 | Peak resident, MiB | Socket memory, MiB |
|---|---|---|---|---|
| `40aec3d` | 13,384 | 1,616 | 1,614 | 3,572 |
| With the limits | 471 | 14,529 | 268 | 215 |

That is close to the limit, so the runtime's soft limit went from 70% of the memory to half.

An upload of 100 MiB over HTTP/2 through a proxy that added 100 ms ran at 9, 10 and 9 MB/s with Go's windows of 1 MiB, and at 83, 71 and 65 MB/s with
16 MiB. HTTP/1.1 reached 87 to 158, since the proxy's own connections had no delay. Only a PUT may fill such a window: other bodies are discarded.

The eight accept loops had no established gain and were deleted. Accepting now does no more than a map insertion and two socket options.

## Cached reads

`gimbal-lab peers --work cached-cpu --congestion-control cubic --set corpus.size_mb=600 --duration 15s`, CPU s/GB, three rounds. Each
"without" row is the new server with one thing switched off.

| Variant | CPU s/GB |
|---|---|
| nginx with `sendfile` | 0.232, 0.186, 0.191 |
| Before | 0.432, 0.345, 0.347 |
| **The new server** (`bef589e`) | 0.238, 0.191, 0.197 |
| without `vmsplice` | 0.359, 0.327, 0.312 |
| without its own request loop, and so without `vmsplice` too | 0.411, 0.334, 0.360 |
| without `TCP_NOTSENT_LOWAT` | 0.200, 0.228, 0.214 |
| without `MSG_MORE` between stripes | 0.216, 0.199 |

- **The request loop** gains about a tenth. `net/http` starts a goroutine per request to watch for a closed connection, and sends the header
  apart from the body. The loop takes only complete GET and HEAD requests without a body, parsed by `http.ReadRequest`, and gives the
  connection to `net/http` at the first other one. A test sends odd requests to both and compares the answers.
- **`vmsplice`** gains 38%. The socket then refers to the cache's pages for an unknown time: on loopback until the client reads them, which no
  acknowledgement shows. So such a buffer is recycled with `MADV_DONTNEED`, which leaves the old pages to the socket. That costs page faults,
  so only a stripe with three hits is sent this way. `MSG_ZEROCOPY` has completions, but copies on loopback, where an edge often is.
  `sendfile` from a memfd was no better than nginx in an earlier trial.
- Neither socket option's effect is resolved. The first bounds memory, and the second is one flag.

**Huge pages lost** (`2425455`, removed in `f829b5c`). Taking and dropping references to 4 KiB pages was 22% of the profile, so a stripe's
region was collapsed after 32 sends. With a small generator that gave 0.187, 0.184, 0.194 and 0.191 s/GB against 0.222, 0.200, 0.218 and 0.198.
In the lab, a quarter of an hour later on the same VM, it gave 0.231, 0.318, 0.380 and 0.334 against 0.234, 0.266, 0.230 and 0.260, with up to three
times the p99. The cause was not isolated; the kernel probably had to compact memory.

What remains is the kernel's: TCP and delivery 54%, pinning pages 12%, the other system calls 8%. Parsing, the header and the cache are about
3% each.

## HTTPS and HTTP/2

A small generator, 64 connections, cached blobs of 800 KB, AES-128-GCM, frames of 16 KiB; gateway CPU s/GB.

| | HTTP/1.1 | HTTP/2 |
|---|---|---|
| nginx 1.22 with OpenSSL 3.0 | 1.12, 1.10, 1.03 | 1.36, 1.38, 1.33 |
| Records of HTTP/1.1 batched | 0.65, 0.71, 0.68 | 1.69, 1.70, 1.82 |
| **Those of HTTP/2 too** (`da853d7`) | 0.67, 0.70, 0.71 | 1.09, 1.20, 1.02 |

A frame is 9 bytes longer than a TLS record, so `net/http` made two system calls for each. That also ruled out the first idea, to flush
after any small record. The connection now collects records while a handler is inside `Write`.

## The collector

The aim was to replace the rule that sets `GOGC` after each collection by a fixed setting and a memory limit. A small generator read 1.2 GB in
a cycle; the limit was the cache, the read memory and 128 MiB. Peak resident MiB, and gateway CPU s/GB:

| | Cache of 100 MiB | | Cache of 1,000 MiB |
|---|---|---|---|
| `40aec3d`: three rules | 274, 275, 282 | 1.75, 1.84, 1.84 | 1,251, 1,255, 1,244 |
| `GOGC=400` and the limit | 592, 551, 601 | 1.73, 2.04, 1.93 | 1,410, 1,324, 1,388 |
| **One rule**: garbage of four times the scanned memory, at least 64 MiB | 266, 264, 262 | 1.73, 1.83, 1.90 | 1,170, 1,158, 1,157 |

The fixed setting misses the target of the cache plus 256 MiB, since garbage fills whatever read memory is unused. A lower limit would make the
collector run continuously when that memory is used. So one rule stays, and the limit only guards the container.
