# The upgrade from d74b435e under load

A model tested a55db7a1 on real processes, and read the fixes of bugs 7450, 7451, 7470 to 7473, 7500 and 7501. Those commits edit no existing test.

The two recorded upgrades had 3 controllers, 10 nodes, 3 gateways, 2 edges and 2 S3 instances on PostgreSQL, with two rotations and about ten eras. `record-promises` supplied the load and the checker.
A process that had not exited 8 s after SIGTERM was killed.

| Trial | Result |
|---|---|
| Controllers, nodes, gateways, edges, S3: 34,721 requests | No loss, leak or refused read of a saved blob. A gateway of d74b435e refused one extension, as in bug 7256. |
| The same at 775cc6c6: 45,740 requests | No violation |
| The opposite order: 34,094 requests | No loss or leak. The checker counted 33 reads with 503, one of them of a saved blob: [bug 7651](../bugs/bug-7651-upgrade-order-refuses-signed-urls.md). |
| A private site's signed URL after each role, in three orders | Held |
| d74b435e restores and imports, and is upgraded with one node down | Held. No node closed its store, and another import revived nothing. |
| Each controller is paused in turn | A token is created within 5.1 s. |
| All controllers lose their disks, and an older backup is restored | Every token stayed. |
| A failed write of d74b435e spreads after the upgrade | Its 10 blobs got 404 and none was reported as lost, in one run. So the cost that bug 7471 states did not show. |
| GimbalBlobsLost with S3 | [Bug 7650](../bugs/bug-7650-s3-lost-checkpoint-blob.md), fixed |

Only read: the fixes of bugs 7450, 7451, 7470 and 7473, and the triggers of 7500 and 7501.

Not tried: an upgrade behind a proxy, with faults or on SQLite under load, and a rollback. `PrecedesLoss` still reads only `LossEpoch`, so the rules for dropped removals and for leases know of no loss that d74b435e has declared.
