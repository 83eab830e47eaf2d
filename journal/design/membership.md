# Format activation, the policy and discovery

## Activation

The problem: a format 1 gateway ignores `visibility=private`, and a format 1 node would collect what a new reference needs. Both must
be gone before the first reference is written, in a cluster that is upgraded one process at a time.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a committee carry the format? | A format 1 body stays a CBOR array; a format 2 body is a map. | An extra field that old programs ignore. An old controller would adopt that committee, drop the field and sign a format 1 successor. With a map it cannot finish recovery. The signed header, which certificates embed, is unchanged. |
| How does a gateway learn that `2f + 1` shards of every partition have activated? | A second epoch, whose committee states it. | Each gateway asks the nodes. That answer is lost at every restart, and a gateway that does not know must either refuse all writes or write unowned records into an activated cluster. |
| When is a store marked? | When the advice says that every process supports format 2. | When the new program opens it. The first upgraded node could then not be rolled back. |
| How is an old peer recognised? | By the missing ALPN name, checked at each read and write. | A new preface, which old peers would reject before activation. |

A leader can sign the activating committee, deliver it to one node and lose its disk. Its successor would then sign a higher epoch
in format 1, which that node refuses forever. So the target format is part of the checkpoint, which the witnesses store before
the epoch is signed, and checkpoints merge to the higher format.

A rolling upgrade of real processes from the first release, with rotations and 4,097 checked requests, had no violation (one run).

## The policy at a gateway's start

In an earlier trial, a token that was revoked while a gateway was stopped deleted blobs in 10 of 10 starts, and 50 blobs with a
controller paused. The persisted policy was trusted until the first heartbeat.

A gateway now confirms its policy with a controller or with `2f + 1` shards of partition 0, on which `ChangePolicy` waits.

- Advice is the controller's confirmation, because only a leader that has recovered sends any. A new field would have left a new
  gateway without tokens under an old controller. The leader makes a linearizable read first, so that a deposed one cannot answer.
- Partition 0 changes owners, so two quorums of different epochs need not overlap. A committee therefore names the policy version
  at its start, as a lower bound.
- A node without a policy does not count: it may have lost the newest.

The first version opened the HTTP listener at once and answered 503 until the nodes had replied. That would fail programs that wait for
`/healthz` and then read. The listener now opens after the first round, which takes milliseconds, or up to 4 s with silent nodes.

## Readiness

The same rounds tell whether the gateway reaches the shards. Comparing that with the controller's advice alone would take every
gateway out of the load balancer when all nodes hang, because the controller needs 12 s to call a silent node down. So a gateway
that has reached the shards before fails only after 20 s of disagreement.

## Revocations

The list kept its latest 16,384 entries, so 100 removed nodes an hour pushed out a stolen gateway's revocation after 164 hours.
Keeping each entry for a certificate's lifetime would take 876,000 entries in every committee. Instead, the oldest entries of
former nodes merge into one that refuses every non-member enrolled before its epoch. A name that joins again gets its own entry.

## Records of a retired writer key

A retired key must verify old records forever. In an earlier trial, a tombstone signed with one and given to one node spread, and the
blob was collected. None of the options was measured.

| Option | Verdict |
|---|---|
| Refuse records whose epoch is after the retirement | The thief chooses the epoch. |
| Refuse only tombstones | A higher generation with a past expiry deletes too, and an old deletion would be forgotten. |
| Sign every record again, or seal the key's records at its retirement | Work for every blob at the moment of an emergency. |
| Merge only what `f + 1` shards hold | Commits in flight at the retirement stay on a few nodes forever. A sync cannot skip one while shards are down, since it may be certified, so those nodes would stop counting. |
| Merge unless `2f + 1` shards lack it | Chosen. |

The chosen rule never drops a certified record, whatever the timing, and ends within one timeout. A forgery passes only if more than
`f` shards lie or are silent. `f + 1` holders end the check early. A gateway's lookup instead holds such a vote back until `f + 1`
shards agree, because treating a node as silent is always safe there.

A read takes its record from a single status, so that may have a forged size. After a fetch without stripes, such as a `HEAD`, a `GET` then
returned an empty body, or cached stripes up to that size, as complete. Asking `f + 1` shards would slow every cold read of an old blob. Instead a
response ends only with a last stripe that was verified under the record's size. `HEAD` and earlier ranges can still state the forged size.

A forged reservation is not filtered: a commit must obey the ones that honest nodes hold, and one reply does not tell them apart.

## Certificates and clocks

Certificates were backdated by 30 days, so a controller 40 days ahead issued ones that no peer accepted yet. A longer margin only
moves the limit. A start time protects nothing here, since revocation uses epochs, so certificates are now valid from 1970.

## Moving controllers

etcd's membership changes need a quorum, and conflict with discarding the log at each start. Since a new generation recovers its
state from the nodes anyway, a changed address list simply founds one.
