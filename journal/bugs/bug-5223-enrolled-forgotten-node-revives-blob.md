# Bug 5223: a forgotten node that enrolled again revived a deleted blob

- **Found by** a model tester, on the programs.
- **Symptom.** After `restore` and `declare-lost`, the manual says to repeat the enrollments. The forgotten nodes then released their pairs, and a blob that had been deleted since answered 200.
- **Cause.** A release merges a member's records by generation, and generations begin again after a loss of all indexes.
- **Fix.** The leader refuses to enroll a node that it reports as forgotten, unless that is forced.
- **Rejected without a trial.** Comparing epochs in the release: a node that gains slots would still spread its records by index sync.
- **Limit.** The leader must have heard from the node. Closing that needs the epoch of each enrollment in the committee, for the node to compare with its store's.
- **Test.** `TestForgottenNodesGiveTheirDataBack`.
