# The nginx edge: exact expiry, and a fetch that follows the viewer

[The verifying edge](verifying-edge.md) has replaced it.

Behaviour of nginx was read from the source of 1.22.1 and then tried with that version.

## Expiry

### Problem

In an earlier trial, 5 of 12 blobs with a `ttl` of 15 or 250 s were served 15 s after their expiry. There were three causes.

| Cause | Where |
|---|---|
| `s-maxage=0` sets no lifetime. After a 304 without one, nginx takes the lifetime from the *stored* headers again. | `ngx_http_upstream_test_next` |
| A lifetime counts from the arrival of the response, and includes all of its last second. | `ngx_http_file_cache_read` tests `valid_sec < now` |
| A hit has the stored `max-age`, a new `Date` and no `Age`, so a browser starts a second full lifetime. | nginx hides the upstream's `Date`, and a 304 updates no stored header |

### Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| `proxy_cache_revalidate off` | Removes the first cause only, and transfers every hot slice again each two minutes. |
| `X-Accel-Expires: @SECOND` from the gateway, naming the last whole second before the expiry | Chosen. It is absolute, never zero, and read from a 304 too. It overrides `no-store`, so a private response must never have it. |
| Pass the stored `Date` on | Browsers then derive the age from their own clock, and one that is slow serves late. |
| `expires modified`, which does subtract | Needs a `Last-Modified`, which would change conditional requests. |
| `Expires` from the gateway, and no `max-age` from the edge | Chosen. A browser subtracts the edge's `Date`, so its own clock does not matter. A further shared cache gets `s-maxage=0`, since a relative lifetime would be replayed as well. |

Chromium, polling a blob with a `ttl` of 10 s from 5 s after the edge had stored it, last read it 3.7 s after the expiry with the old
configuration, and 23 ms before the expiry with the new one (one run each).

After an extension the edge keeps sending the stored `Expires`, so browsers revalidate early. That is safe.

## Pace

### Problem

A viewer who played 15 s of a 991 MiB video made the edge fetch all of it (an earlier trial). The slice module starts the next
subrequest unless `r->buffered` is set. With `sendfile on`, a slice is one file buffer that the write filter accepts at once, so
nothing ever sets it. Each subrequest also keeps its descriptor and buffers until the whole response ends.

One client with a 256 KiB receive buffer reads `bytes=0-` of a cold 600 MiB blob, and pauses twice. One run each.

| Configuration | After 20 MiB: fetched, descriptors, heap | After 500 MiB |
|---|---|---|
| Before: `sendfile on`, 1 MiB slices, 16 buffers | 605 MiB, 608, 398 MiB | the same |
| `sendfile off` alone | 25 MiB, 32, 20 MiB | 508 MiB, 512, 398 MiB |
| And 16 MiB slices for long ranges, 4 buffers (chosen) | 33 MiB, 10, 4 MiB | 513 MiB, 40, 11 MiB |

The price is a copy per byte on plain HTTP, which TLS pays anyway, and a cold seek that waits for up to 16 MiB. Neither was timed.
Players and whole downloads now share their slices.

Rejected without building:

- **Answer an open range with its first 16 MiB.** Browsers ask for the rest, but `curl -C` would take it for the end of the file.
- **Do not cache open ranges.** Chromium's `<video>` sends nothing else, so a launch of clips would bypass the edge.
- **Slice in one server and cache in a second.** Descriptors would be constant, for a second hop on every hit and a second listener to configure.

A wrong guess: the test of the pace first saw a fourth slice now and then. That was the client's receive buffer, which Linux may
grow to 32 MiB, so the test now fixes its size.

## Kernel memory of slow clients

`viewers --scale 0.2 --duration 25s --set streams.ramp=48s` had a background ratio of 53 through the edge on a small VM
([read-path.md](read-path.md)). nginx fills each client's send buffer and cannot set `TCP_NOTSENT_LOWAT`, so the 2,000 viewers hold 3.4 GiB
(`/proc/net/sockstat`). By default `tcp_mem` ends at 9% of the memory, which is at most 3 GiB on such a VM. **That this caused the 53 is inferred:**
the runs below had 125 GiB and never came under TCP memory pressure, and the VM run was not repeated. Their 32 cores were shared, and
the ratios follow that load. Seeds are in parentheses.

| Variant | TCP memory | nginx's cores | Ratio at a load average above 35 | Ratio, mostly below 25 |
|---|---|---|---|---|
| Before | 3.3 to 3.4 GiB | 0.46 to 0.97 | 3.02, 1.89 (1), 1.26 (2), 2.63 (3) | 0.58 (2), 0.89 (3) |
| **`tcp_notsent_lowat` of 128 KiB** (chosen) | 0.48 GiB | 0.33 to 0.35 | 1.64 (1), 1.76 (2), 3.43 (3) | 1.33 (2), 0.88 (3) |
| Also large slices of 2 MiB | | 0.28 to 0.33 | 0.65 (3) | 0.79 (1), 1.06 (2) |
| Instead, no cache for ranges that start after byte 0 | 6.3 GiB | 0.56 | 5.43 (1), with 2.5 node bytes per byte | |
| No edge | | | 1.08 (2), 1.82 (3) | |

The limit saves memory and CPU, and does not improve the ratio where memory suffices. Slices of 2 MiB also cut the p99 of a stream's
longest wait from 27 ms to 8 to 14. They were not adopted: they take eight times the descriptors per video, and move downloads into the
read class, which was not measured. `proxy_limit_rate 25m` on large slices raised node bytes per byte from 0.57 to 0.92.

On 8-core VMs the setting [lowered that ratio](../benchmarks/second-benchmarks.md#a-quarter-of-that), but to no less than 15. So TCP memory is at most a part of the cause.

## Tokens

Trusting `Cache-Control: private` would do, but one stray `X-Accel-Expires` would then share a private blob. A request with
`Authorization` therefore goes to a location that has no cache. In return the Go client sends its token only after a 404, so that
public reads by a token's holder are still cached.

## Under load, in the first version

`gimbal-lab bench SCENARIO --scale 0.25 --seed N --edge deploy/nginx/gimbal.conf` for seeds 101, 102 and 103, each on an 8-core
virtual machine; `launch` with `--duration 30s`. The [lab](../../docs/internals/lab.md) defines the measures. These runs had `sendfile on`, large
slices of 32 MiB, and small ones for every range.

| `launch` | Result |
|---|---|
| Failed reads | None |
| Cold p99 over the control run's | 1.73, 1.15, 1.18 |
| The same in the first 20 s | 2.01, 1.10, 1.26 |
| Cold p99 of the control run | 70, 57, 74 ms |

nginx's cache absorbs much of `overload`, so it also ran with `proxy_no_cache 1`, which passes every request to a gateway.
That column is seeds 401 to 403 at `00c4fd0`.

| `overload` | As shipped | Without the cache |
|---|---|---|
| Slowest refusal (limit: 1,000 ms) | 832, 808, 816 ms | 808, 769, 808 ms |
| 503s that gateways sent, per 503 that clients counted | 1.04, 1.03, 1.03 | not counted |
| Node traffic per delivered byte with 27-fold retries, over that without | 0.98, 0.97, 0.97 | 0.78, 0.79, 0.79 |
| Recovery (target: 5 s) | 0, 1, 0 s | 3, **8**, 3 s |

## Last figures

`gimbal-lab bench SCENARIO --scale 0.25 --set settle=0s` through nginx at `d074020`, for seeds 9511 to 9513. `noisy-clients` ran on 8-core VMs, and `viewers` on 8 cores of a quiet 32-core machine.

| Scenario | Measure | Result | Target |
|---|---|---|---|
| `noisy-clients` through the edge | Ratio in the worst phase | *2.31, 1.83, 2.07* | 1.5 |
| `viewers` through the edge, ramp of 10 s | Ratio; nobody was cut off or refused | *1.63, 1.53, 1.73* | 1.25 |
