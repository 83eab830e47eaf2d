# Review of sites

Unless noted, on `gimbal up` with 7 nodes of one shard each, 2 gateways and an edge, on a busy machine.

## Found

| Bug | Summary |
|---|---|
| [6080](../bugs/bug-6080-admin-reads-slivers.md) | An admin could read any content from the nodes. |
| [6081](../bugs/bug-6081-stale-record-opens-site-file.md) | One stale node kept a file readable for a site's token. |
| [6082](../bugs/bug-6082-multipart-response-lacks-ticket.md) | A slow multipart response did not outlive its token. |
| [6083](../bugs/bug-6083-site-without-manifest-cannot-be-deleted.md) | The files of a blocked or unfinished site could not be deleted. |
| [6084](../bugs/bug-6084-site-read-adds-timeouts.md) | A refusal took more than 1 s. |

## Tried

| Check | Result |
|---|---|
| 34 odd names: percent signs, both Unicode forms, `;?#*"`, U+2028, 255 bytes. Public and signed, by path and by host, at a gateway and an edge, and through `site get` | Right bytes, except for the two names under `v1/signed/` below |
| `..`, `%2e%2e`, `//`, `%00`, `%ff`; ranges, `If-Range`, `If-Match` and `If-None-Match` on a `.gz` file, at the edge | No escape. Only a 200 or 206 has `Content-Encoding`, and several ranges get the whole file. |
| `--site-domain` at an edge with a wildcard certificate, over HTTP/1.1 and HTTP/2, also with an authority other than the TLS name | Each host serves only its site. |
| Three private versions with 60 shared files, 9 readers. Two nodes are paused while 20 references and one version are deleted, then two others, then five | Two runs of about 45,000 reads: no wrong byte, no anonymous read and no 404 for a live file. The last 200 came 16 s after its deletion. The slowest 503 took 1.56 s before the fix of 6084, and 0.81 s after it. |
| Eight manifests of over 60 MiB at once, twice per process, with `--cache-bytes 128MiB` | Peak RSS of 780 MiB in a gateway and 895 MiB in an edge. They load in turn, about 2 s each, and the last get 503 after 10 s. Only two fit the cache. A small site's reads took at most 20 ms meanwhile. `docs/limits.md` has it. |
| `prewarm --site` of 250,000 paths to one blob | 5 s |

Blocks and deletions during running responses, and symbolic links in the output directory, were left to the existing tests.

## CPU time of a cached read

`scripts/signed-reads -short -rounds 4`, the edge on 4 cores, the two commits in turn. Each figure is a signed site read over a public one, and the target is 1.2.

| Size | cf6a6573 | With the fixes |
|---|---|---|
| 200 KB | 1.17, 1.20, 1.16 | 1.20, 1.17, 1.16; in a run of 9 rounds 1.23 |
| 1 KB | 1.21, 1.31, 1.33 | 1.28, 1.31; in a run of 9 rounds 1.28 |

## Open

- **The next version of a site is slower than the first.** For 500 files, a node used 1.2 ms of CPU per added reference and 0.7 per new file, and the gateway 3.7 and 3.0 (one run). By the code, an addition
  needs a lookup, a verification of the pairs, and an intent for its precondition, while a small first write votes in the replies to its transfer. Uploading small files again would avoid these, but a put promises to send only new content.
- **`prewarm --site` takes 10,000 blobs,** since every process holds the list in its policy. A policy entry per site would need each process to expand it, and the controller to check capacity without the sizes.
- **On a site's host, paths of the form `v1/signed/X/sites/Y` are the signed route,** so files with such names are served only under `/v1/sites/` or a signed path.
