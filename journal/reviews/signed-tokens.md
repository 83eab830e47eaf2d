# Signed tokens, takedown per owner and accounting (model-tested)

A tester who did not write [them](../design/signed-tokens.md) ran them as real processes, with tokens from PyJWT. The review led to bugs 5680 to 5684, and to one limit: an upload after a deletion
needs a second request, which gets 401 if the token has expired meanwhile. A rename had also removed the `Authorization` header from a seed of the edge's fuzz test.

| Tried | Result |
|---|---|
| `write` alone, and another owner's full token, on each route of a private blob, at a gateway and an edge | No read, reference or publication. |
| `nbf` and `exp` on cached content, at a gateway, an edge and behind Varnish | 200 from 0.98 s before `nbf` until 0.96 s after `exp`, and never without the token. |
| Tokens in malformed paths | None in an error, a command's message or the `Location` of an upload. The redirect of a path with `//` repeats it to its sender. |
| Upgrade from 40aec3d through 81d8f49, one process at a time | `issuer add` is refused until format 3. A signed token does not change the reference of format 1, and `delete --owner ""` removes only that. |
| An old backup; each of three controllers, and then all, on an empty disk; a restore after the loss of every disk; a gateway paused during a revocation | No issuer was lost, and no revoked one returned. |
| `delete --owner` on S3's references, on owners such as `*` and `a b&owner=c`, and 15 times beside the owner's extensions and another owner's uploads | Exactly that owner's references ended. S3 then answers `BlobDeleted`, and accepts the content again. |
| 100 MiB through an edge for 106 s with a token of 2 s, while one gateway was paused and restarted, and the other killed | Complete. A revocation of the issuer cut a second response within a second. |

Floods of invalid tokens from the readers' own address, after the fix of 5680: `scripts/signed-reads` with another transport, 256 senders, an edge of 4 cores, and a shared machine at a load above 100. No valid read failed.

| Flood | p50 of new tokens without it, ms | With it | Slowest read with it, ms |
|---|---|---|---|
| A connection per token | 0.53, 0.75, 0.68 | 0.63, 0.75, 0.85 | 12, 17, 24 |
| HTTP/2 | 1.69, 1.46, 0.93 | 2.17, 1.28, 1.36 | 35, 35, 25 |

Not tried: skewed clocks on real processes (`TestCheckTimeUsesBothBoundsOfTheClock` has the rule), and floods that do not await their answers.
