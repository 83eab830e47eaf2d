# Recognising the wrong disk

## Problem

Every node of a cluster was restarted on an empty data directory, as after a failed mount. `status` was healthy, saved blobs got
404, and the blobs certified meanwhile were lost when the real disks came back. Nodes restored from old disks synced from each
other and served deleted blobs (115 of 158 reads). A node accepted another node's directory. A store with a later Pebble format
was set aside as corrupt, and a segment file that was missing for one start was deleted at the next.

The common cause: a sync round ended once every peer had answered, whatever the answers were, and the store held no evidence of its age.

## Two counters

The rules were model-checked beforehand, with two disks and four to six steps. Each simpler rule has a schedule that breaks it, and
`internal/store/counters_test.go` has each as a test.

| Simpler rule | Schedule that breaks it |
|---|---|
| Write the copy beside the identity first | A power loss between the two writes makes the right disk look old. |
| An empty store advances the counter | The real disk returns, and is old although the node promised nothing meanwhile. |
| A plain number | A crash between the two writes, and then a snapshot, leave two disks with one number. |
| One counter, also kept by the controllers | A rolled-back machine counts past them while they are unreachable. |
| An old disk counts once it has synced | Two old disks sync from each other. |

**The first step is inside `Sync`.** Gating the votes on it would stop a read-only disk from answering "absent". Every
acknowledgement waits for `Sync`, so failing that until the copy is written excludes exactly the promises.

**Steps follow changes,** at most every 5 s, and one is taken at shutdown. A snapshot of an idle store equals the store, so an idle node
writes no counter, and the controllers commit nothing.

## The first epoch

The rule "a slot without a voter counts as an empty index" brought the original fault back in epoch 1, where no slot has a voter
and an emptied node has also lost its acceptance. Now such slots count only toward the first report of a node that has never voted.
A node that has lost an index needs a complete round, since the voters lack what it acknowledged in the current epoch.

## Declaring a loss

| Option | Judgement |
|---|---|
| Mark the member lost in the committee, as for a node that is down | Evicts it. With every disk empty there is no receiver. |
| A new committee field | Needs an epoch, and someone to clear it before the next failed mount. |
| **Tell the node in its heartbeat reply** | It holds for that run of that store only. The node merges what remains and sets its markers, which then count for the others. |

## The format marker

The first version rewrites Pebble's files before it reads its format key, and rebuilds an index that it cannot open. The only
thing that it does earlier is to create the file `lock`, so format 2 makes that path a directory, with the format in the name of the file
inside. Its real binary exits on such a store, and `diff -r` finds no change. Names also hold the owner: they are written atomically,
need no free block, and need no checksum to tell damage from a stranger.

Marking at the first start would have been simpler, but would forbid rolling back a single upgraded node. The store is marked only once every
process supports format 2.
