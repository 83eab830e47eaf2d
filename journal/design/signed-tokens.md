# Signed tokens

Paid content could not be cached, since there was no signed URL and every token could write, and creators could not be owners, since a cluster has 1,000 tokens.
The target: a cached read through a signed URL costs at most 1.2 times the CPU time of a public one, and never waits for an edge's link.

## Method

`go run ./scripts/signed-reads` against `gimbal up --edges 1`, with the edge on `GOMAXPROCS=4` and a TCP relay that delays its link to the gateway by 40 ms each way. A miss took
88 to 92 ms, and a hit with a new token 1.0 to 1.6 ms, also after 55 to 115 s without a read. 16 connections read; a flood has 256 more. The machine was shared, at a load of 40 to 110 on 32 cores,
so only CPU times compare across runs. Three alternating rounds each; [the benchmarks](../benchmarks/benchmarks-d074020.md#signed-reads) have the final ones.

## The cost of a signature

| Design | µs of CPU per read of 200 KB, public | Signed |
|---|---|---|
| Verify each request, with `crypto/ed25519` (measured as a token's first use) | 74, 97, 75 | 158, 164, 164 |
| The same with the expanded keys of `curve25519-voi`, which the project already uses | 76, 77, 74 | 125, 121, 125 |
| A cache of verified tokens, by SHA-256 | 76, 77, 74 | 78, 77, 77 |

`BenchmarkVerifyToken`, with parsing: EdDSA 56 µs, and 37 with the expanded key; RS256 48; ES256 75 to 82. `golang-jwt` parses and signs all three, and verifies the last two.

**A token's first use in a process misses the target,** at 1.6 times for 200 KB and 2 times for 1 KB: 20% of a read is 15 µs, which none of the three algorithms fits.
A token that covers many reads (ranges, segments, a site's files) meets it. Batch verification would delay reads, and HMAC would give every edge a key that signs; neither was tried.

A cached token is compared with its issuer on each use and for each stripe, so a revocation needs no invalidation. Its times are checked on each use, so a token that is presented before `nbf` is already verified at the launch.

## Floods of invalid tokens

| Design | Readers' p50 during a flood, ms (without: 0.3 to 0.5) | Result |
|---|---|---|
| No throttle | 4.3, 4.5, 3.5 | Reads fall from over 20,000/s to 2,300/s. |
| A limit on all verifications | Not built | A launch consists of new tokens, which would wait behind the flood. |
| One queue for addresses that have failed, 250 failures/s per core | 0.46, 0.31, 0.40 | New tokens from the flood's address, as behind a NAT, or from any address with one mistake, share the full queue. |
| A second queue for connections that have failed, by hash bucket, 100/s per core | 0.34, 0.39, 0.41 | A valid reader got 503: with 256 flooding connections in 65,536 buckets, one of 16 readers collides in 6% of floods. |
| The same, with the connection's name in its bucket | 0.34, 0.34, 0.36 | 6 to 13% fewer reads/s of 200 KB with known tokens at saturation, with the flood on the readers' own address. |

A flood with a connection per token still filled the queue of its address, so that queue was removed ([5680](../bugs/bug-5680-flood-refuses-neighbours.md)). Known tokens and public reads never enter a queue.

## Expiry at an edge

A response outlives `exp`, but an edge fetches a long one in parts, and the gateway checks the token for each. At first the edge stated the request's age, and the gateway accepted up to 24 hours, since a response can begin
from the cache, without a gateway that could give it a ticket. Now the edge asks for the ticket after a minute, or when the token expires ([5683](../bugs/bug-5683-edge-starts-reads-after-expiry.md)).

`nbf` is compared with the lower bound of the cluster's time and `exp` with the upper, so a wrong clock at one gateway releases nothing early. If the bounds are too far apart to decide, the answer is 503.

## Smaller choices

- The signed paths are patterns of the same mux, added for each prefix in `signedRoutePrefixes`. Rewriting the URL would have lost the token in the mux's redirects.
- An optional claim that is null is invalid: `"blob": None` after a failed lookup would otherwise read all of an owner's blobs. So is an `exp` in milliseconds.
- `delete --owner` lists and then deletes each reference, so it needs no new kind of tombstone. The listing is the index comparison, limited to the blob's prefix. It is not atomic against an owner who keeps uploading.
