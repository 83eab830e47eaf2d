# Leads in the storage nodes, and the checkers' exemptions

A model collected these from the journal, and another ran them on real processes unless the row says otherwise.

| Lead | Result |
|---|---|
| A lost blob is taken for a failed upload | Bug 149. |
| A recent snapshot is not recognised | Bug 150. |
| A retired key's record spreads | Bug 246, in the simulation. In format 1, nodes of the first release merge it without any check. |
| One clock that jumps back causes a false loss report | In the simulation only, since the machine's clock is shared. Refuted for a single clock in format 2. It took a node's and the controller's together. Fixed: peers by whose own clock the blob has expired now say that they acknowledge no live record. `TestCollectedBlobIsNotLostAfterClocksJumpBack`. |
| Wrong clocks on over `f` shards give wrong answers | No fix is possible. A gateway cannot tell them from right clocks beside its own wrong one and `f` others, which it must tolerate. |
| A release deletes a pair under a new reference | Harmless as it was recorded, since no certificate counts that shard. But since bug 117 an owner acknowledges a pair that only its source holds, and a deletion that was already under way could remove it. Shown only by `TestPairThatTheOwnerHasAcknowledgedOutlastsAnEarlierConfirmation`. Fixed: such a commit voids the page that is being released, at the cost of offering it again. |
| A handover on slow disks never ends | Bug 363. |
| A saved blob gets 503 with at most `f` failed shards | Not reproduced. Five of 16 nodes were paused 15 times; all 180 uncached reads in the moments after succeeded, within 0.09 s. Waits can still exceed 0.8 s on a slow network, where promise 3 requires the refusal. |
| Busy cores stop a handover | Bug 370. A node of full size was not run. |
| Epochs stop when the disks of half of partition 0's owners fail | With two of four disks full, a forced drain started its epoch and reads worked. Disks that return errors were not run. The other triggers, and the forgotten checkpoint, are in [control-leads.md](control-leads.md). |
| Another program fills a disk during a pre-copy | Refuted. The epoch gave the slots to the other standby node, and no request failed. |
| A new owner that some peers cannot reach keeps its slots | Refuted as a fault. Cut off from 2 of 7 peers, it completed in 4 s. Cut off from 4, it was replaced after 69 s. No request failed. |
| `lost_blob_count` lags | With 3,000 lost blobs, `health` was `reads_unavailable` after 3 s, and the count was exact after 18 s. The manual states that lag. |

## Exemptions

These rules apply again:

| Rule | Was off |
|---|---|
| No deleted, expired or private blob is served | For the rest of the run, on a gateway whose clock had once been wrong. Only the check to the second stays off, while the clock is behind. |
| A certificate has the requested expiry | The same. It is now off only for a request during which the clock was wrong. |
| No deleted blob is served | While the nodes that acknowledged the deletion were out of reach. The owners of over `f` shards must now be so too. |
| No blob is reported as lost | For a whole run with format 1, a wrong clock or empty mounts. This found bug 371. |
| The cluster converges without an extra epoch | After the controller's clock had been behind |
| The fault check ends only the quarantine of a node that has lied | Always. Any other quarantine now fails the run. |

These stay:

| Exemption | Why it is right |
|---|---|
| A gateway that reaches neither a quorum nor a holder of the tombstone serves the blob | It cannot tell that from an outage without a deletion, in which reads must work. A paused or just restarted node is out of reach, and so is every node for a crashing gateway. |
| 503 for a read that overlaps a deletion | The slivers may be gone before `2f + 1` shards have the tombstone, so neither 200 nor 404 can be proved within 1 s. |
| 503 for a failed upload whose content is gone | With one holder and `f` silent or lying shards, it looks like a saved blob. This and the previous exemption were needed in none of 1,900 seeds, but earlier sweeps needed this one in 2 of 20,000. |
| 503 while faulty witnesses block an acceptance in format 1 | Nodes of the first release store acceptances nowhere else. |
| Loss reports in format 1 or of its failed writes, which the harness then deletes | Those disks are the same as after a real loss. |
| Loss reports while all mounts are empty | No node can know that the disks will return. |
| Convergence waits until missing files are noticed | Until then the shard has lost data, so it counts as failed. |
