# Bug 7632: a failed deletion of a retired key delays a 404 (open)

- **Found by** a tester of [bug 7301](bug-7301-absence-counts-a-missed-upload.md), in the simulation only.
- **Symptom.** A deletion of a private reference reaches only A, and its writer key is retired before it spreads. While B is down, other readers and another owner's addition get 503 instead of 404.
- **Cause.** The tombstone may be forged, so it is not written back, and only B's answer can refute it. Until then no quorum shares its removals.
- **Remedy, not built.** If B held a public record that C had missed, and D lied, a 404 would not be final. So the votes would have to show that the tombstone replaced no readable record.
- **Test.** `TestPrivateBlobIsAbsentBesideAFailedDeletionOfARetiredKey` is an expected failure.
