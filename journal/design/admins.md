# The list of admins

## Problem

Any certificate with the role `admin` had access unless the committee revoked its name. The controllers learned names and keys from approvals and from calls,
so their record was incomplete: a misspelled revocation succeeded (148), and new keys left the old ones valid (269). A rolled-back leader accepted a revoked admin (283).

## Where the list lives

None of these was measured; each rejected one has a counterexample.

| Option | Verdict |
|---|---|
| In the committee | An approval would need an epoch, and it must work while none can start. |
| In the policy alone | The highest version wins, so an edit by a rolled-back leader would shrink it. A leader that has not recovered cannot edit the policy. |
| In the checkpoint alone | Only witnesses store it. Nodes, which answer `gimbal list`, could not enforce it, and it would be lost with the witnesses. |
| In the checkpoint, merged by entry, with a copy in the policy | Chosen. |

An entry has the key's hash, the epoch of the enrollment and a mark of revocation, and is never deleted. The merge is commutative and idempotent, so the age of a
checkpoint, policy or backup does not matter. Entries are ordered by epoch rather than by a counter, because a leader of 81d8f49 writes the epoch and would drop a counter.
Approving the same key again keeps the entry, or a rolled-back leader's approval would outrank a revocation. The mark takes effect without an epoch.

## The upgrade

The list uses the checkpoint field in which 81d8f49 records every admin that it has approved or that has called it, so nothing migrates, and `gimbal admin list` reads it from a leader of either release.
Entries that the committee revokes are marked. An unlisted admin keeps its access until format 3 activates, and `status` warns it. Afterwards its error names the three commands that list its key.

Rejected: admitting unlisted certificates from before the activation. Nobody would be locked out, but the list could never show who has access.

## Bug 283

A declaration of loss lets any set of nodes be left behind, so no number of witnesses proves that an admin is not revoked. The earlier rule, half of the witnesses, ignored that.
Now an admin changes nothing before the leader has recovered, which needs no rule of its own. To pass that, `2f + 1` former witness shards must return beside rolled-back controllers.
Every running process then holds what it held before the revocation, and only a clock or refusing all admins while any node is down could tell.

The cost: after a change of leader with between a third and half of the witness shards down, only the directory from `gimbal init` can block, revoke tokens or declare nodes lost.
`TestNewLeaderAcceptsAnAdminWithHalfOfTheWitnesses` asserted the opposite of the test of 283 in a state that the leader cannot distinguish, and became `TestNewLeaderAcceptsAnAdminOnlyWithAQuorumOfWitnesses`.

## Reproductions

`operator-crash-loop-deposes-leader` and `operator-revoke-ineffective-after-restore` revoke a name that no list has, and expect success, which is the trigger of bug 148. They need `--force` there.
`TestRestoreAfterTotalLossKeepsThePolicyAndLaterRevocations` holds the promise of the second.
