# Review of the bugs that were argued to be unavoidable

Model-reviewed: a model that wrote none of the arguments tried to refute each, with new fields and messages allowed. The verdicts are reasoned from the code.
Only the fixes were tested, and a later [model check](../design/write-intents.md) corrected both designs. What stands is in [the limits](../../docs/limits.md).

| Bug | Verdict | Result |
|---|---|---|
| 116, 188 | Falls in part | That part is fixed; the rest is a limit |
| 215, 450, 458 | Falls | Open, with a design in the bug's file |
| 101, 149, 340, 348, 437, 3004, 3021, 3030 | Stands | A limit |

## Arguments that fell

**[116](../bugs/bug-116-upload-over-damaged-pairs.md).** The argument concerns writes that request no verification. The bug also had writes that request one and do not get it, which nothing forces. That is fixed.
For the others, verifying a sample would pass the old test, whose disks are all zero, and miss one damaged group. A full read is outdated when it ends, and makes an extension as slow as a download. That part stands as a
trade-off beyond the fault model, not as an impossibility.

**[188](../bugs/bug-188-at-risk-trusts-one-node.md).** A node that passes any challenge can refuse the next reader, so its claim of a pair cannot be checked. Its claim of a complete index can be outvoted, and now is.

**[215](../bugs/bug-215-failed-write-applies-in-part.md).** The two runs are indistinguishable, but the gateway need not distinguish them: with denials per record, one action is right in both.

**[450](../bugs/bug-450-extension-revives-expired.md) and [458](../bugs/bug-458-addition-revives-deleted-blob.md).** The proof covers only the 503. The claims that a durable doubt leaves the liar, and that a fix needs an abort
record of the nodes, are wrong: a doubt that only a higher record ends is safe against a liar. Three smaller fixes fail.

| Attempt | Why it fails |
|---|---|
| Store today's doubt on disk | A new owner lacks it, and a liar still denies the record to the resolution and reveals it later. |
| Ignore a late record that `2f + 1` shards lack, as for a retired key | A liar that denied it for the 404 can then join a silent holder, which makes `f + 1`. |
| Send the signed record with the lock | That is the commit, which can again reach one node only. |

## Arguments that stood

**[101](../bugs/bug-101-abandoned-writes.md).** Any proof must come from the client after the reservation. A proxy consumes acknowledgements, PINGs and interim responses, `curl` follows no redirect by default, and it sends no date. A new
field helps only a client that sends it, and `X-Reservation` is that field.

**[149](../bugs/bug-149-lost-blob-taken-for-failed-upload.md).** Starting a new generation for every repeated upload would end the schedule of the test only if a survivor learned of it. The lost nodes can be the whole quorum, so none need have.
By reasoning, `f + 1` lost signers suffice, since a surviving one does not know that a certificate was built. The limit therefore says "beyond `f`", where the known issue said "over `2f`". Promise 2 allows that 404.

**[340](../bugs/bug-340-reservation-livelock.md).** Keeping the first body shortens the gap between the two requests, but a slow client can make it any length. Ordering the upload before the deletion needs a certificate, as in 348.

**[348](../bugs/bug-348-racing-write-indeterminate.md).** Signed votes on the lock could stand in for acknowledgements, but would certify a record that `2f + 1` shards never stored. A new status would only rename the 503, whose code already is `superseded`.

**[437](../bugs/bug-437-delete-after-delete-all.md).** An exact answer needs state for each reference. Hashed names would hide the owners, but a deletion of all references is the only way to bound a blob's records, and the retention table
promises one. A wider filter moves the bound, and a liar can still fill it.

**[3004](../bugs/bug-3004-undecided-limit-blocks-handover.md).** Leaving the records on the source makes each vote of the successor depend on it, which is the same wait. A summary of fixed size can be saturated by whoever has the key.

**[3021](../bugs/bug-3021-empty-witnesses-stop-other-partitions.md).** Copying revocations to all nodes in the background does not help, since the gateway cannot know that none is missing. Tokens with a short lifetime need a recovered leader to renew them.

**[3030](../bugs/bug-3030-rclone-deletes-overtaken-upload.md),** judged on the catalog with grants. Refusing only an upload that was overtaken during its body would narrow the window, but a slow upload would then never succeed beside a frequent writer.
And no server can prevent an overwrite between its response and rclone's check.
