# One decision for each read

## Problem

The nodes answered a read for an owner. A signed token may use fewer references than that: none of S3 unless it names the blob, and
only `site/ID` if it names a site. Gateways and edges narrowed the answer by second checks, which each path had to repeat, and which
they skipped if the result's record looked harmless. That record is one node's statement. Bugs 5682, 5940, 6081 and 7151 to 7154 all come from this.

## Decision

`blob.Audience` is an owner and a scope. It follows from the token and the blob ID alone (`caller.getAudience`), and is the key of fetches and
of cached results. So the first decision, every renewal, and the manifest of a site all hold for the exact class, and nothing narrows them.

- **Statuses stay per owner.** One counts for a scope only if its state shows that its reference is inside (`ReadStatus.ExceedsScope`). A new flag
  says that a reference of S3 is not retained, so a signed URL of a live object needs nothing more.
- **Otherwise votes decide.** A lookup carries the scope, and the node searches the owner's expiry index in pages. All rules of lookups apply, including the one for fewer than `f + 1` fresh shards.
- **A gateway derives an edge's audience from the token.** The decision names its scope and its record.
- **One result crosses scopes:** an owner's result with a lease, if the leased record is in the scope. A lease confirms that very record. Without this, a prewarm would not serve a buyer's first read at a distant edge.

## Options

These were rejected by argument, and not built.

| Option | Why not |
|---|---|
| Repeat the second check in each renewal, and add "rests on S3" to the edge's decision | It passes the scripts, and leaves the next path to forget it. The listing also waited for every owner. |
| The scope in every read request | A node of d74b435e would parse a site's ID as stripe masks. A search through many references would run in the handler that sends slivers. |
| The scope inside the owner's name | An old node would call the blob absent, which is a wrong 404. |
| An expiry index per scope | It changes the disk format, for owners who store one blob under thousands of keys and also outside S3. |

An open intent withholds a 404 only while the owner has no live reference at all, as before. The intent of a write that is served can stay open, and would
otherwise turn every 404 of another scope into 503.

## Cost

- A site token's fetch of a private file runs a lookup, unless a whole copy has a lease on the site's reference. Before, it ran one per file and 15 s; now each fetch of up to 4 MiB does.
  It starts at the first status, while the slivers arrive. The same holds for a token without `blob` if the owner's longest reference is of S3.
- A whole copy whose lease is outside the scope is discarded, and the slivers are read.
- Uncached reads with a site's token, on 16 local nodes of a loaded machine; medians in ms of three alternating runs:

  | File | d74b435e | With scopes |
  |---|---|---|
  | 50 KB, held only by the site | 3.05, 2.83, 2.69 | 2.88, 2.95, 2.54 |
  | 50 KB, whose copy has a lease on another reference | 4.59, 4.51, 4.03 | 4.99, 5.32, 4.77 |
  | 32 MiB | 100, 76, 101 | 92, 94, 79 |

- Tokens of different scopes share cached stripes, but no fetch and no private result.
- `BenchmarkCachedRead` on one core of a loaded machine, four alternating runs: a public hit took 10.4 to 14.8 µs before and 10.6 to 12.5 µs after. A site token's took 14.8 to 16.2 µs and 14.8 to 17.7 µs.

## Beside d74b435e

All eight combinations of old and new nodes, gateway and edge were run with eight kinds of read. No forbidden read got 200.

- **Old nodes** ignore the scope. Their vote counts if it shows a record inside it, as it does for the one that the lookup names: the site's, or else the owner's default reference. It never counts as absence
  while the owner has another reference. So such a refusal is 503 instead of 404 until `2f + 1` shards are upgraded. A token without `blob` gets 503
  for content whose longest reference is of S3, and whose others have names, until `f + 1` are.
- **An old gateway** names no scope, so a new edge asks it for a ticket, which is its second check (`edge/unscoped.go`). That gateway knows no retained references.
- **A retained reference** of the same content can hide that of a live object from both, which is [bug 7651](../bugs/bug-7651-upgrade-order-refuses-signed-urls.md).
- **An old edge** gets the decision for the token's scope, and still shares a fetch among an owner's tokens. A read that joins the fetch of a forbidden one can get its refusal. With old nodes too, that fetch lasts up to 3 s: one such read got 503 in the run.

## Joined fetches

`findFetch` requires the same audience, and `finish` removes a fetch from the table under the mutex that joins it. A read can still join between the nodes' decision and `finish`.
It then repeats a failure, and accepts a result only by the rules of the cache. No leak was found there. `TestReadsShareNoResultAcrossScopes` covers concurrent scopes.
