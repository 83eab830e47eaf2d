# Admins, format 3 and the default visibility (model-tested)

Found and fixed: bugs 5200 to 5204. Unless stated, each check ran on real processes, once.

## What held

- **Admins.** Approvals, revocations and `--replace` from both programs, across five swaps between a leader of 81d8f49 and a new one, an approval before the leader's recovery, and a wiped controller.
  Ten certificates had the expected access after the activation.
- **Rolling upgrade from 81d8f49.** Four histories, with 77,079 requests and no violation: one with `--rollback`, one from format 1, and two with kills, pauses, wipes, rotations and rollbacks between the steps.
  The activation waited for a stopped node, and followed its return on an empty disk. Afterwards an old node counted as down, and an old gateway answered 503.
- **Stopped clusters of 40aec3d and 6a2f228** kept every blob and their block. Swapped disks were refused, also with `--adopt-data-dir` where an acceptance names the owner.
  Two owners that adopted each other's disks recovered, and served every blob with only one other node.
- **409 for a default visibility,** for 0 bytes to 3 MiB, through both uploads, `POST .../references` and `gimbal put` with one file, several and a directory, also with `f` nodes down or wiped and in a handover.
  Another owner got 404 and 201, as for an unknown blob. The browser client has no write.

## Changed tests

- `TestNewLeaderAcceptsAnAdminOnlyWithAQuorumOfWitnesses` is needed. Its predecessor accepted an admin with 2 of 4 witnesses, and the test of bug 283 must refuse one with 4 of 7. It now also asserts the refusal of
  a declaration. The rule raises the threshold of that bug from half to `2f + 1` shards; it does not remove it.
  With three of seven nodes down and a new leader, `enroll recover` and `declare-lost` restored service. The runbooks did not name that directory, and now do.
- The tests that went with the old programs assert only removed branches. The corruption cases of `TestS3ReadsFromAGatewayWithoutFrames` remain in `TestS3DetectsCorruptionOnTheLinkToTheGateway`.
- `history.Model.mayConflict` still flags a 409 that only another owner's or a deleted reference explains. It flags neither a missing 409, which gateways and nodes of 81d8f49 cause, nor one for a blob that is already public.

## Not changed

- While a replacement awaits a draining node, an eviction prefers that node to the ones that the same rotation has retired (in-process cluster). It then finishes only once that node has drained.
- `cpuquota` reads the quota once, so a changed quota needs a restart. It was only read, not run under a cgroup.
