# References

## Problem

A blob had one record, so identical bytes had one owner's fate. With two tokens, one deleted what the other held a valid
certificate for, and any writer could turn another's `ttl` into never. Nothing could be private.

## The rules

Earlier trials model-checked the rules with n = 4 and one liar: 31 configurations passed exhaustively, as did 4 million random
schedules, and all 49 weakened rules failed. `simulation/references_test.go` has each breaking schedule, and the simulation's
mutations remove each rule. The choices below are what those models left open.

### Where a blob's records live

| Option | Outcome |
|---|---|
| One row per record, and an iterator per read | Not built. A seek cannot use the Bloom filters without a new comparer, which Pebble refuses for an existing store. |
| Rows, and a copy of the best record in the entry | Not built. It stores the record of every one-reference blob twice: about 2% more at 200 KB, where the limit is 3% away. |
| **The longest-lived record in the entry, and rows for the others** | Chosen. Each record is stored once, an entry of format 1 parses unchanged, and the reconciler still sees one record that decides retention. |

Finding the visible record, three runs on a shared machine (`BenchmarkFindVisibleRecord`):

| References | Public | Private, of one owner among all |
|---|---|---|
| 1 | 1.2 to 1.3 µs | 1.4 to 1.5 µs |
| 100,000 | 2.8 to 3.5 µs | 17 to 25 µs |

The public case is one index lookup either way; with many rows it is in a table and not in the memtable. The private case adds two seeks.

A reservation is dropped once a record reaches its generation, so a deleted blob keeps one row instead of two.

### Pending pairs

The plan was a durable mark per pair. No certificate depends on it, because a node acknowledges only with the pair on disk. So the
marks are in memory, and a write without content needs no fsync for them. A restart forgets them; a pair from before the restart
that no live record explains then waits out the pending timeout. A tombstone no longer deletes pairs at once: the node may have
missed another reference, so it needs a fresh index.

### Expiry that a liar cannot shorten

Taking the earliest expiry of any `f + 1` statuses lets one liar make every blob uncacheable, by claiming that it expires now. A status
therefore supports a read only if it claims at least the expiry of the verified record. A liar that sends a deleted record with a later
expiry causes a lookup, in which every vote has its record.

### The cost of a 404

It was 22 sliver requests and then 64 lookups. Statuses now carry authority and the digest, so it is 43 or 44 small messages. The
lookup remains for differing digests, missing freshness and nodes of format 1.

## Failed writes that look like loss

A commit that reaches one node can spread after the others have collected their pairs. Reads then got 503 for good, and the handover
never completed. With references this became likelier, because `delete` no longer removes another owner's failed write.

| Option | Why not |
|---|---|
| Call every blob that cannot be rebuilt absent | It hides real loss. |
| Refuse a record that arrives after a later epoch's sync | Nodes that merged it earlier cannot go back, so the indexes never agree again. |
| Keep a marker for each collected pair | It must outlive any outage, and every rotation drops some. |
| Count only nodes with a fresh index as witnesses | After a whole-cluster restart there are none. |
| **Count shards whose synced index got the record without a pair** | Chosen. `f + 1` of them exclude a certificate. A new owner that sees them takes the mark over. |

First the verdict lasted until the next repair attempt. But an announced owner misses a new upload by design, and would then vote
"absent" in the next epoch, so a verdict holds only in its epoch. The mark needs a bit in the entry, so a cluster in format 1 lacks it.

## Wrong guesses

- That a status counts for the shards that its request names. A `HEAD` names none, so in a handover whose new owners had not synced it
  found no support. A node now counts for every shard that it owns or is a source of.
- That a PUT without `visibility` should conflict with a live private reference. A retry or a renewal by a program that knows nothing of
  visibility would then fail, so only naming the other one does.

## Found by reading the code

The models and the random simulation had passed. Each schedule below needs one faulty node, and is in `simulation/lookup_test.go`.

| Defect | Fix |
|---|---|
| A false 404. A node voted "live" and, after that reference expired, "none". Its digest was unchanged, so it counted as absent in between. | A changed answer restarts the interval. |
| A node that shows a failed deletion's tombstone only to gateways made every extension time out. | `2f + 1` live votes decide, and the commit takes a generation above the tombstone. |
| With a stolen and retired writer key, a refusal of a commit could make the gateway sign a private reference as public, or wrap the generation around. | Such a record only raises the generation, up to 2^31. |
| With such a key, a new reference copied a forged metadata hash. | `f + 1` shards must describe the same content. |
| A deletion of a format 1 reference ended no lease unless the caller's own tombstone followed, so a lying holder of the copy kept serving it. | A tombstone of a reserved owner comes first. |
