# Bug 394: an undecided deletion hid another owner's reference

- **Found by** the model tester `retire`, with `retire-undecided-deletion-hides-other-owner`. The fix of bug 246 caused it.
- **Symptom.** One owner's DELETE reached one node, its gateway was revoked, and another node was down. A second owner of the blob got 503, even after uploading it again.
- **Cause.** A node compared the undecided tombstone only with the reference that expires last.
- **Fix.** It now answers from the best reference that no undecided record would revoke, and abstains only if there is none.
- **Test.** `TestUndecidedTombstoneDoesNotHideAnotherOwnersReference`.
- **Cost.** While the tombstone is undecided, each lookup of that blob reads all its records.
