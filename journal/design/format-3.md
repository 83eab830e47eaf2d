# The activation of format 3

**Problem.** The list of admins, edges, S3's service token and the one-writer store are all misread or dropped by 81d8f49, so they need one activation after a rolling upgrade.
The code of format 2 assumed that there was one step: a node marked its store with "the latest" format, and the leader confirmed "the latest".

**What had to change**

| Assumption | What it would have broken | Now |
|---|---|---|
| A store is marked with the latest format | A node with a new disk, in a cluster that is still in format 2, could not return to 81d8f49. | `MarkFormat` takes the due format. |
| The leader confirms the latest format | A cluster that an 81d8f49 leader left with format 2 active but unconfirmed would stay so until every process was upgraded. | It confirms whichever format is active, and only then starts the next. |
| One ALPN name | A connection from 81d8f49 would survive the activation. | One name per format; the highest common one counts. |

`lock/format-2` stays beside `lock/format-3`. 81d8f49 refuses any name that it does not know, so adding a file is the whole mark, and no rename has to be atomic.
A cluster in format 1 goes straight to 3.

**Not done:** the policy fields of layouts, issuers and the tombstone floor. Format 3 is unreleased, so each comes with its feature, and no unused field ships.
