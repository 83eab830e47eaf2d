# Bug 499: `list` failed if over f shards moved while it ran

- **Found by** the model tester `restore`, with `restore-list-fails-after-rotations`.
- **Symptom.** Behind a slow pipe, after three rotations of a healthy cluster, it exited 1 with 1,005 of 1,500 blobs.
- **Cause.** It kept asking the owners of its first epoch.
- **Fix.** If a partition lacks its quorum, it asks the controllers for the committee, and continues at that partition if the epoch is newer. The former owners could not always supply it, since they may have been removed.
- **Test.** `TestListingContinuesWithTheOwnersOfANewerEpoch` and the script fail without the fix and pass with it.
- **Cost.** A failing listing makes one more call to the controllers.
