# Sites

By ID there are no paths and no stored types, so a web game and an unmodified HLS directory did not work. A site is a manifest blob, and its read is two ordinary
reads: one of the manifest without content, for its liveness, and one of the file. The manifest's reader stays open, so the rules that end a running response apply to it unchanged.

## A token that is limited to a site

It may read a private file only through the reference `site/ID`, but the nodes decide per owner, and name one reference: the one that lives longest. Two versions of a game share most files.

| Option | Result |
|---|---|
| Trust the owner's decision | A creator's manifest could name any private blob of that owner. |
| An audience of owner and site, at the nodes | Exact, but it changes the index, the leases and the whole copies, and caches could no longer share an owner's results. Not built. |
| Look the reference up for every file | An edge's hit would wait for its link at each file's first read in 25 s, also after a prewarm. |
| Look it up unless the result names it (first version) | Only a shared file waits, but one stale node can name a deleted reference: [bug 6081](../bugs/bug-6081-stale-record-opens-site-file.md). |
| Look it up unless a lease confirms it (chosen) | Exact. Distant edges and whole copies have leases. Lookups are shared, cached under the rules of liveness results, and renewed in the background. |

A gateway does not parse the manifest for an edge: the reference is the proof. So each miss of an edge with such a token costs the gateway one lookup per file and 15 s. The edge asks through the call for tickets.

## CPU time of a cached read

`scripts/signed-reads -short`, with 10,000 tokens in turn, so each is cold in the CPU's caches. 1 KB, on an edge of 4 cores:

| Step | Public, µs | Signed site, µs |
|---|---|---|
| First version, 3 rounds | 41, 43, 39 | 51, 56, 53 |
| No `ServeMux` for signed site paths, and one ticket timer for both blobs, 3 rounds | 40, 37, 40 | 52, 48, 54 |
| No timer up to 16 KiB, and no allocation for the reference's name, mean of 9 rounds | 38 | 45 |
| The same after the public read got cheaper, two runs of 9 rounds | 35, 33 | 44, 39 |

At 200 KB, dropping the timer for one stripe over HTTP/1.1 took the ratio from 1.20 to 1.16, one run each. A file that needs the lookup's cache costs about the same: 1.15, and at 1 KB 1.31 and 1.21.

Single steps are within the noise of these shared cores. In the profile, the mux took about 4 µs, since it escapes, cleans and unescapes the token, and matches twice for a trailing
wildcard; its replacement takes 0.9, and a timer 1.3. What remains: the token 3 µs (SHA-256 and a cache miss), the manifest's reader 2.5, and `net/url` on the longer path 1.5.

### Allocations and cache misses

At 1 KB the ratio was still [1.24](../benchmarks/uploads-sites-and-age.md#a-cached-read-through-a-signed-site). `perf` of the edge, with public reads subtracted, showed no large item, so several small ones went. No check changed.
The gains are those of the functions in one profile before and one after, on loaded cores, where a public read took 50 to 54 µs. They are rough, since the load varied.

| Change | µs above a public read, before; after |
|---|---|
| `parseRead` keeps a path of only unreserved characters from `net/url` | 2.1; 0.1 |
| The direct match passes its wildcards in a struct. `SetPathValue` allocates a map. | 1.1; 0.2 |
| A cached token holds its blob ID and shares its issuer's and owner's names, the cache has 32 shards instead of 256, and the token is hashed from the stack | 3.2; 2.0, half of it the map's cache misses |
| A result's age is read once per hit, and an edge's tickets take one allocation instead of four | Not measured apart |

`scripts/signed-reads -short -reads 10000 -rounds 26 -size 1000`, without the first round, with 10,000 known tokens and an edge of 4 threads. The builds alternated, with priority on 10 cores, at a load average of 90 to 130 and without steal time.

| Means of 25 rounds | Public, CPU µs | Signed site | Ratio | With a shared file |
|---|---|---|---|---|
| Before (ae5a767f) | 41.1, 40.1, 40.8 | 49.8, 49.6, 48.3 | 1.21, 1.24, 1.19 | 1.22, 1.24, 1.21 |
| After | 42.1, 40.6, 38.3 | 48.0, 46.9, 44.0 | **1.14, 1.16, 1.15** | 1.15, 1.17, 1.12 |
| After, 200 KB; one run of 30 rounds | 57.8 | 62.8 | **1.09** | 1.11 |

Single rounds still exceed 1.2: the upper quartiles at 1 KB are 1.21 to 1.27. A token's first use [still misses the target](signed-tokens.md#the-cost-of-a-signature).
The first attempt lacked the first row and the single read of the age, and was not enough: 1.22 and 1.15, against 1.19 and 1.22, in 40 rounds each.
`BenchmarkCachedRead` has the handler alone. There that attempt took a signed site read from 6,380 to 5,781 allocated bytes.

## Many files

`site put` is bound by the cluster's CPU, not by the client: 2,000 files took the same time with `--parallel` 32 and 128. Per file, 18 nodes and a gateway used 10 ms for a new one, 22 for a reference
to a stored one, 16 for a deletion, and 5 for an extension (two runs). So the next version of a site of small files takes about twice as long as the first. A first write
has a path without lookups, and an added reference has none, and verifies the slivers too. What stands in the way is one reference per file: a batch of references per partition would share the rounds.

## Smaller choices

- **The default visibility is decided before the first write.** The first version left it to the gateway, per file. For the next version of a private site, that published the new files, and then refused
  the old ones. The end-to-end test found it. A `HEAD` of each file now comes first, and replaces the attempt to add a reference to a new one. The browser client requires a visibility.
- **Content types come from a fixed table,** which both clients share, and so does the canonical JSON. `mime.TypeByExtension` reads the machine's files, which would change a site's ID.
- **`site get` downloads into a staging directory** under numeric names, and renames through `os.Root`. So it reuses `GetFile`, which follows symbolic links by design.
- **`prewarm --site` asks a gateway for the manifest's blob IDs.** The first version read the manifest from the nodes, which let an admin read any content: see [bug 6080](../bugs/bug-6080-admin-reads-slivers.md).
- **Access is checked before the manifest is loaded.** One round trip more at a site's first read, but anonymous polls before a launch cannot queue ahead of a buyer for the load. Parse errors are cached, and
  a blob that does not start with `{` is refused at its first stripe. 250,000 files (38 MB) parse in 1.3 s.
