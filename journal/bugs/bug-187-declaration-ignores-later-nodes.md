# Bug 187: `declare-lost` outranked the unmounted disks of nodes that enrolled after the backup

- **Found by** the model tester `operator`, with `operator-declaration-ignores-later-nodes`.
- **Symptom.** Five later nodes ran on empty mounts. After `restore`, a declaration of the backup's members succeeded. Once the five had their intact disks, 12 of 12 saved blobs got 404.
- **Cause.** The fixes of bugs 140 and 184 awaited only the members of the restored committee, or without a backup those of `gimbal init`.
- **Fix.** The leader also awaits each node that has a session and an unrevoked certificate, reports an empty or old store, and is not a member. `status` and the refusal name it,
  and `declare-lost` accepts the name. That declaration is kept in the session, and is not sent to the node, which has no slot to sync.
- **Test.** `TestDeclarationMustNameEmptyNodesThatEnrolledAfterTheBackup`, with and without a backup, fails without the fix and passes with it. The script passes.
- **Cost.** Such a declaration must name those nodes too. No format changes.
- **Second fix.** The model tester `term` showed, with `term-new-leader-skips-later-nodes`, that a restarted leader accepted the declaration before the later nodes had reconnected.
  In this state it now leads for `downTimeout` before it judges one. The test is `TestNewLeaderWaitsForLaterNodesBeforeADeclaration`.
- **Still open.** A later node that is down during the declaration is not awaited. On real processes, five such nodes returned on intact disks, 12 of 12 saved blobs got 404, and `health` was `healthy` (one run).
  Only `f` shards had lost data, so this breaks promise 2. `TestDeclarationKeepsTheSlotsOfLaterNodesThatAreDown` is the expected failure.
- **Why no fix.** The node is in no surviving document, so the leader's input equals that of a cluster in which no node enrolled later, where the declaration must succeed.
  Preferring the node's committee once it returns would discard the blobs saved since the declaration. Neither was built. The manual says to start such nodes first.

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). `status` is `degraded` and names a node that has a valid certificate and pairs but is no member, and `gimbal import --restore` merges its data. Owners refuse its release, which used to merge its records unasked and without their pairs. A leader that starts while the node is stopped does not know of it. `TestForgottenNodesGiveTheirDataBack` replaces the expected failure, which asked for the node's slots back.
