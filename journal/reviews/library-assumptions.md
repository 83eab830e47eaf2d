# What the code assumes of its libraries

The simulation and the fault checker exercise Gimbal's own protocol. They say little about a library that behaves
otherwise than its caller believes. So each caller was read for its assumptions, and each assumption was compared with
the library's source, or tried. Eight were wrong in ways that a test now reproduces, and one of those lost data.

Versions: Go 1.26.8, Pebble 2.1.7, etcd 3.7.4, klauspost/reedsolomon 1.14.2, lukechampine.com/blake3 1.5.3, nginx 1.22.1.

## Wrong assumptions

| Assumed | What happens | Effect | Fix and test |
|---|---|---|---|
| Pebble compacts only after `Open` has returned. | The flush of the replayed WAL schedules compactions inside `Open`, and a failed `Open` closes its caches without waiting for them (`open.go`). A missing table is marked as corruption (`objstorageprovider/vfs.go`). | After one failed write during `Open`, as on a full disk, `retryFS` discards the flushed table. The compaction missed it and reported corruption, so **the next start discarded the whole store**. A failed read could instead panic. | The scheduler grants nothing until `Open` has succeeded, and Pebble's corruption reports are ignored once writes are discarded. `TestOneFailedOperationDuringOpenLosesNothing` fails each file operation of `Open` in turn. |
| nginx's `error_page` applies only before the status line. | It also redirects the subrequest of a later slice. That clears the slice context, so the status is not checked and the page becomes body (`ngx_http_slice_filter_module.c`). | With no gateway for a later slice, **the client received the JSON error as bytes of the blob** before the connection closed. A resuming client that does not verify kept them. | `@unavailable` closes the connection in that case. `TestEdgeSendsNoErrorPageInsteadOfALaterSlice`. |
| `http.Client` repeats a request at its new location. | After 301, 302 or 303 it sends a GET. | Behind a redirect from HTTP to HTTPS, `Delete` read the blob and **reported success**. | A changed method is an error. `TestRedirectThatChangesTheMethodIsAnError`. |
| `SetWriteDeadline` ends a blocked `Write`. | On HTTP/2 it only queues a stream reset, behind the blocked frame (`onWriteTimeout` in `h2_bundle.go`). | A client that stopped reading its socket held its response's stripes for as long as it stayed connected. | `HTTP2Config.WriteByteTimeout`. While memory is critical, the connection is closed 1 s after a deadline that had no effect. `TestClientThatStopsReadingItsSocketIsDisconnected`. |
| Cancelling a request ends its dial. | The dial and the handshake continue, for a later request to use (`getConn` in `transport.go`). | Each survey of a paused controller leaked a goroutine and a socket. | Dial and handshake timeouts, also in the Go client. `TestSurveyClosesItsConnectionToAPausedPeer`. |
| Only uploads reach the edge's location with the long read timeout. | HEAD did too. | A HEAD waited 10 minutes for a paused gateway. | HEAD has its own location. `TestEdgeRefusesReadsThatAPausedGatewayHolds`. |
| Several `ServeTLS` calls on one server act as one. | Each clones `TLSConfig` (`server.go`), and each clone draws its own session ticket keys (`ticketKeys` in crypto/tls). | With the eight acceptors of `e05e80b`, an HTTPS client resumed its session only if it met the same acceptor again. | One TLS listener under all `Serve` calls. `TestGatewayServesHTTPSAndReloadsItsCertificate`. |
| Timers in a `synctest` bubble are safe under the race detector. | `Reset` to a past time runs the timer on the caller's thread, with the one race context of the bubble (`modify` and `unlockAndRun` in `runtime/time.go`). | `TestBacklogOfCertifiedWritesEndsTheOldest` stalls about 1,000 writes at one instant. Each rearmed its timer before it returned, and ThreadSanitizer aborted. Real time is not affected. | A stalled write returns at once. That test, with `-race`. |

The first test of the error page passed against the faulty configuration. nginx holds output back until it has 1,460
bytes, and drops what is pending when it closes. The page escapes only when it crosses that threshold, so the test
sweeps the length of the range before it.

Its fix relies on `$slice_range` being empty in a redirected subrequest. Later nginx source restores the context
when the variable is evaluated, and then rejects the status itself. Both close the connection; only 1.22.1 was run.

Pebble also syncs one directory handle from several goroutines (`vfsSync`), on which `retryFile` wrote two fields. The
values never changed, but it was a data race.

The timer crash needs no code of Gimbal. In a bubble, 1,024 goroutines that each call `Reset(0)` crashed the race
detector in 5 of 5 runs. With `Reset(1)` none of 5 did, and with `GOMAXPROCS=1` none of 3.

## Assumptions that hold

| Library | Assumption | Evidence |
|---|---|---|
| Pebble | A failed WAL or MANIFEST write is fatal, so `retryFS` must hide it. | `Fatalf` in `db.go` and `version_set.go` |
| | The default corruption handler is fatal. | `event.go` |
| | WAL sync chunks tell corruption from a torn tail. | `FormatWALSyncChunks`. They cannot cover the last batch, whose loss looks like an old disk and is repaired as one. |
| | An error from the file system keeps its `errno` through `Open`, so it is not taken for corruption. | The test above, with EIO |
| | Values and iterators are valid until closed. | `parseEntry` copies; no iterator outlives one page; `openLock` keeps `Close` from running beside a read. |
| | A spool file can be read while later stripes are written. | `vfs.Default` creates it with `O_RDWR`, and both calls take an offset. `memFile` locks in both. |
| etcd | One key, compacted every 64 revisions, stays far below the quota of 2 GiB. | Three members, 2,500 writes of 1 MiB in 85 s: the database stayed at 84 to 91 MB. The WAL is purged every 30 s and reached 737 MB at that rate. |
| | A request may hold the whole state. | The default of 1.5 MiB is raised to 8 MiB. A full blocklist adds 0.7 MB. |
| | An in-process `Range` is linearizable. | `LinearizableReadNotify` in `v3_server.go` |
| | A member with an empty log may start as "new" in a running cluster. | `isMemberBootstrapped` refuses only a member with client URLs, and these have none. |
| | A leader that remembers a follower's lost entries crashes it, so leadership must move first. | The `tocommit` panic in raft's `log.go` |
| | A renewed certificate needs no restart. | `GetCertificate` and `GetClientCertificate` read the files at each handshake (`transport/listener.go`). |
| reedsolomon | A custom matrix is applied as given, in GF(2^8). | `New` switches to GF(2^16) above 256 shards in all; sources and targets are disjoint points, so at most 256. |
| | Its kernels agree. | The codec's tests also pass with its AVX2 kernels, its AVX GFNI kernels, and `-tags noasm`. |
| blake3 | `CompressSlice` reads up to the capacity of its input. | `guts/node.go`; the caller clips the capacity. |
| | The subtree functions compose to plain BLAKE3. | Tests compare with zeebo/blake3. |
| net/http | `Write` keeps no reference to a pooled stripe. | HTTP/2 encodes a data frame before it writes asynchronously (Go issue 58446). |
| | A write deadline does not reach the next request of the connection. | `conn.serve` clears it. |
| | "100 Continue" is sent at the first read of the body. | `TestUploadsOnARealConnection` |
| | Several `Serve` calls may share one server and one listener. | `trackListener` keys each call by its own wrapper, and HTTP/2 is set up under a `sync.Once`. The descriptor's read lock serializes `accept` itself, so only the work after it is parallel. |
| | `Shutdown` ends them all, also one that starts late. | It closes each wrapper and returns the first error, hence `sharedListener`. A late `Serve` gets `ErrServerClosed`. |
| | `Serve` speaks HTTP/2 on a TLS listener. | `shouldConfigureHTTP2ForServe`, if `Server.TLSConfig` is nil. The HTTPS test checks the protocol. |
| | `ReadResponse` reports a truncated body, so the lab reuses no broken connection. | `body.readLocked` returns `ErrUnexpectedEOF` short of `Content-Length`. |
| net | An accepted socket has its listener's congestion control, although Go listens with Multipath TCP by default. | `TestOnlyLongPathsKeepBBR` uses that default. It was run on Linux 7.3 only. |
| Go runtime | The six heap metrics that the daemons read exist; `Uint64` would otherwise panic. | `metrics/description.go`; the tests of `internal/daemon` read each. |
| | A cleanup on a 64-byte object follows each collection. | Only objects of at most 16 bytes are batched (`mcleanup.go`). `TestGCPercentFollowsTheLiveHeap`. |
| nginx | Any status but 206 from a gateway for a later slice closes the connection. | The slice header filter, and the "refusal" case of the test above |
| | A refusal is neither retried nor cached; a truncated slice is not completed. | The other tests in `test/e2e/edge_test.go` |

## The S3 front end, the file systems and the new edge

A second reading, by a model that did not write this code. Versions: versitygw 1.12.0, SQLite 3.54.1 through modernc.org/sqlite 1.64.0,
goose 3.30.2, PostgreSQL 15. [s3.md](../design/s3.md#the-library) lists what versitygw was already known to lack. Six assumptions were wrong.

| Assumed | What happens | Effect | Fix and test |
|---|---|---|---|
| versitygw outlasts a failed `accept`, as net/http does. | `MultiListener.acceptLoop` returns at the first error. | Under a limit of 64 descriptors, 100 idle connections made **`gimbal-s3` exit**. | The listener retries. `TestListenerFailsOnlyOnceItIsClosed`. |
| A PostgreSQL commit is durable. | With `synchronous_commit=off` a crash can undo it, and with `local` a failover can. | An acknowledged object would vanish, and its predecessor return without content. From the manual; no crash was run. | Each session sets `on`, unless it has `remote_apply`. `TestCommitsAreSynchronousWhateverTheServerDefault`. |
| Only advisory locks need a timeout. | The expiry of uploads and the changes of a bucket take only row locks. | A paused instance would hold them without limit. By reading. | The timeout is set for the session. `TestPausedInstanceLosesItsLocks`. |
| SQLite's `busy_timeout` serializes two processes that create one catalog. | goose reads the version outside the migration's transaction, and opening can return `SQLITE_BUSY` at once. | With four concurrent opens, 26 of 30 runs failed. | A lock file. `TestInstancesCreateOneCatalogTogether`. |
| `synchronous=FULL` reaches the medium. | On macOS that also takes `fullfsync`, which is off by default (`full_fsync`). | As for PostgreSQL. Not run. | The pragma is set. |
| `VACUUM INTO` leaves a durable copy. | By `strace`, it syncs the copy, but not the directory after it removes the copy's journal. | A power loss could bring the journal back, which rolls the backup back. Not run. | The directory is synced. |

These hold:

| Library | Assumption | Evidence |
|---|---|---|
| versitygw | The backend runs only after the signature has been checked, also for a streamed body. | `VerifyV4Signature`, `VerifyPresignedV4Signature`. The payload's hash is checked as the body is read, and `storeBody` reads to its end first. |
| | A body that ends early is an error, although fasthttp reports a plain EOF. | `ContentLengthReader`, the unsigned chunk reader, and `finalFileReader` for a form. `TestS3Interface` cuts a PUT. False for the signed chunk reader, which `requireFinalChunk` guards. |
| | A client cannot choose `Account.SessionToken`, which carries the cluster's token. | `ResolveDerivedKey` refuses any session token for this kind of account service. |
| | Each entry of DeleteObjects has a key, and there are at most 1,000. | Its controller refuses the request otherwise. |
| SQLite | `$2` is the second argument wherever it occurs first, and `busy_timeout` is set before the other pragmas. | `conn.go` and `sqlite.go` of the driver |
| | A failed commit leaves no open transaction on the only writing connection. | `tx.Commit` rolls back. |
| PostgreSQL | A statement sees every commit that preceded its advisory lock. | Transactions name `READ COMMITTED`. `TestOneOfConcurrentConditionalWritesSucceeds`, `TestReferenceIsCommittedOrClaimedButNeverBoth`. |
| Both | `BYTEA` sorts in byte order. | `TestListingsMatchANaiveModel` |
| Linux | Punching a hole zeroes its partial blocks, on ext4, XFS, Btrfs and tmpfs. | fallocate(1); `TestEraseRangeChangesExactlyItsBytes`. Elsewhere zeros are written. |
| | `cachestat`, `RWF_NOWAIT` and `RESOLVE_CACHED` affect only speed. | `cachestat` also refuses a caller that neither owns nor may write the file (`can_do_cachestat`). Every error and short read falls back on an ordinary call. |
| nginx | Without `sendfile`, slices are fetched at the client's pace. | `TestEdgeFetchesOnlyWhatAViewerPlays` |
| | A cached slice ends at the blob's expiry, and a response to a token is not stored. | `TestEdgeAndBrowsersStopServingAtExpiry`, `TestEdgeNeitherCachesNorSharesAResponseToAToken`. nginx's source was not read again. |

## Asynchronous reads, the shared poller and the checksum kernel

A third reading, again by a model that did not write the code, of the changes after `e9b053d`. They add no assumption about versitygw,
PostgreSQL or SQLite, whose versions are unchanged. None of the assumptions below was wrong. But all three readings missed one that the simulation
then found: [Pebble does not order the directory changes of a new manifest](../design/rare-failures.md#a-power-loss-during-a-start-that-destroyed-the-index).

| Library | Assumption | Evidence |
|---|---|---|
| Linux | `controlBlock` has the layout of `struct iocb` on 64-bit little-endian machines. | `linux/aio_abi.h`; the file is built only for amd64 and arm64. |
| | `io_submit` may accept only the first requests, and `io_setup` may refuse a context. | io_submit(2); `ioctx_alloc` beyond `fs.aio-max-nr`. The rest are submitted again or read singly. `TestBatchReadsScatteredExtentsAndReportsShortOnes` has the first case. |
| | After `io_destroy`, the kernel writes to no buffer, so they can be reused. | It waits for all requests of the context (`fs/aio.c`). |
| | `MSG_EOR` changes only the packets of a TCP stream, also after a partial write. | `tcp_sendmsg` sets the flag only once it has copied the whole message. |
| Go runtime | A coroutine of `iter.Pull` may be resumed by any goroutine. | That holds unless one of them has locked its thread (`runtime/coro.go`). Only the lab and the goroutine that starts child processes do. |
| crypto/tls | `Read` can write, and takes the writer's lock for that. So on a shared thread, `Write` must not block. | `handleKeyUpdate` in `conn.go`; `TestPolledSocketKeepsBoundedOutputUntilItsWriterSendsIt` |
| hash/crc32 | The folded CRC-32C equals the library's, so existing disks stay readable. | `TestChecksumEqualsTheStandardLibrarys` and `TestClusterStartsFromEveryFixture`. They reach the kernel only on a processor with AVX-512 and VPCLMULQDQ. |
| nginx | The patterns for small slices match the ranges that the manual names. | 200,000 random ranges agreed, with Python's `re` in place of PCRE. A mismatch would change only the slice size. |

## Left as it is

- PostgreSQL with `fsync=off` is not detected.
- Erasing a range removes it from the file, not from the medium or from a snapshot of the file system.
- crypto/tls checks a certificate's expiry only at the handshake.
