# S3 behind browsers and caches

With default settings, nginx served an owner's private read to anonymous clients, a virtual-hosted upload landed in a public bucket, video did
not play, and 600 paused downloads took 380 MiB under a limit of 256. [docs/s3.md](../../docs/s3.md#browsers-and-caches) has the result.
The headers that S3 and the gateway share are in `internal/transport/webheader`.

## Cache-Control

In S3 this header is both an instruction to caches and metadata that tools read back.

| Option for a request with `Authorization` | Result |
|---|---|
| Rely on RFC 9111, section 3.5 | nginx ignores it, and an object's `public` overrides it. |
| Send `private, no-store`, as the gateway does | With a proxy that added this to GETs, `rclone copy --metadata` stored it on the copy. A migration would change every object. |
| **Send the stored value, with `Vary: *` and `CDN-Cache-Control: no-store`** | nginx and Varnish serve it to nobody else, and rclone's copy is unchanged. No CDN was tried. |

Other requests get a header that is rebuilt from known directives. Appending `s-maxage` would not do, since `stale-while-revalidate` applies after it and an
open quote would swallow it. An object with a lifetime of a year was refused by default Varnish and nginx 121 s after `gimbal block`.

Reading the responses against the standards found the following. `TestS3ResponseHeaders` and `TestS3BehindASharedCache` failed on each.

| Rule | Fault |
|---|---|
| RFC 9111, 4.2.2 | Errors and listings had no `Cache-Control`, so a cached 404 hid a new object. |
| RFC 9111, 4.3.5 | HEAD answered 200 for a blocked object, which may freshen a cached copy. |
| RFC 9110, 9.3.7, 15.5.6 and 15.5.17 | `OPTIONS *` got 500, a 405 had no `Allow`, and a 416 no `Content-Range`. |
| Fetch, CORS and HTTP caches | Only responses to an allowed origin had `Vary: Origin`. After one request without CORS, Chromium's `fetch` of the object failed. |
| Fetch, CORS check | Refusals before versitygw's router had no CORS headers, so scripts saw network errors. `Content-Range` and the blob ID were not exposed. |

Media failed because the player's page has an opaque origin, and requests its URL again with CORS. The gateway allows every origin, but in S3 that is
the bucket's decision. So only media types get `sandbox allow-same-origin`, still without scripts.

## Virtual hosts

Without a domain, `drafts.example.com/gallery/key` is ambiguous.

| Option | Why not |
|---|---|
| Refuse every name outside `--domain` | It has no gap, but stops each path-style deployment under a DNS name at its upgrade. |
| Refuse a host that starts with any bucket's name | Any owner could disable `storage.example.com` by creating the bucket `storage`. |
| **Refuse it if that bucket belongs to the caller, or to the owner of the bucket in the path** | Chosen. A request is still taken as path style if the bucket in its host does not exist, or belongs to a third owner. |

versitygw's parser takes one domain and matches it anywhere in the host, so `routeByHost` replaces it. With a domain, responses vary by `Host`, which nginx's default cache key lacks.

## Memory

Connections, handlers, relays and waiting responses each get a share of the runtime's soft limit. Peak `RssAnon` under a limit of 256 MiB, one run each:

| Paused clients | MiB |
|---|---|
| 600 downloads | 112; before, 380 |
| 3,000 uploads | 107; 314 in the first version, which drained each refused upload through a buffer of 256 KiB |
| 3,000 listings of 3 MiB | 222 |
| 3,000 of all three | 173 |

Socket buffers are not counted, and HTTPS was not measured.

## Listings

Others' listings filter on `is_public`. Skipping a million private rows took 0.31 to 0.36 s in SQLite. A partial index would avoid that, but building one blocks
writes during an upgrade. Ending a page after a number of rows would put a private key in its marker. So these listings get at most half of the reading connections.

## Cost

Server CPU time per anonymous GET of 20 KB was 3% to 14% higher in six alternating pairs of 8,000 requests. The machine was overloaded, and one version's runs differed by up to 24%.
Of the 205 conformance tests, 179 pass. Three that once passed, `test_atomic_dual_write_*`, also failed before these changes: they expect the upload that ends last to win.
