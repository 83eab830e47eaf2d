# Bug 3037: a zeroed pair of a lost blob blocks a drain

- **Found by** the model tester `inode`, in the code. Another model showed it in the simulation, not on the programs. The fix of bug 182 caused it: the test passes at c227f37.
- **Symptom.** Three of four pairs of a blob read as zeros. A node with one of them was still `draining` after 6 minutes.
- **Cause.** A zeroed pair may be the unwritten part of a copy, so it counts as unreadable. Its node keeps it until the slot's next owner has the pair, and nobody can rebuild it. A pair with a read error has the same effect.
- **Why it stays open.** This is reasoning; nothing was built. The blob is lost, so that copy would be its only way back, and a store cannot tell a stalled copy from damage. A release would erase it, which is bug 182.
- **Tests.** `TestDrainEndsDespiteAZeroedPairOfALostBlob` is the expected failure. `TestDeletionOfALostBlobEndsTheDrainOfItsZeroedPair` shows the workaround.

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). Zeros are ordinary damage, so the pair is not held and the drain ends; the expected failure passes. A pair with a lasting read error still holds the drain of a lost blob, on purpose: it may be the way back.
