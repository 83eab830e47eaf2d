# An unreadable pair in a drain

A node stays `draining` while it has a pair with a read error whose blob the new owner cannot rebuild ([bug 3037](../bugs/bug-3037-zeroed-pair-blocks-drain.md)). That needs the loss of more than `f` shards.
The node cannot tell whether the error will last, so it can keep the pair, set it aside, or discard it.

The first two were run in the simulation, with four shards. Two pairs of a blob are zeroed, and reads of a third fail with `EIO` while its node drains. After 6 minutes the error ends.

| Option | The node, after 6 minutes | The blob, 2 minutes after the error |
|---|---|---|
| Keep the pair (chosen) | `draining` | The new owner has the pair, so the blob can be decoded, and the drain ends. |
| Set the pair aside when its owner refuses to confirm it: three lines in `requestConfirmation`, with `SetAsideRecords` | `standby`, with an archive and the whole segment in `lost+found/` | The new owner lacks the pair. The blob stays lost until an operator imports the files. |
| Discard the pair, or report the slot as released | Not run | Lost for good, at once or when the operator wipes a `standby` node |

Setting aside was rejected. It ends the drain, but files in `lost+found/` block the node's removal too, so the operator must still act. It gives up the automatic recovery, also for a blob that only
seems lost during an outage. And the deleted content of other blobs can stay in that segment. A timeout before it would only postpone those costs.

So the drain waits until the pair is readable, or the blob is deleted or uploaded again. `TestDrainSavesABlobFromAPairThatBecomesReadable` is the experiment, and fails with the second option.
