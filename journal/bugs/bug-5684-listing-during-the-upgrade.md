# Bug 5684: a takedown during the upgrade hung for 30 s

- **Symptom.** With a new gateway and nodes of 81d8f49, `references`, `delete --owner` and `delete --all` retried a 503 for 30 s, and ended with "role gateway may not call method 7" for each node.
- **Cause.** Those nodes do not list their index to a gateway.
- **Fix.** Before format 3, a failed listing gets 409 `format_not_activated`, which is not retried. `delete --all --force` needs no listing.
- **Test.** `TestListingOfABlobNamesAnUnfinishedUpgrade`.
