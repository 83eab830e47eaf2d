# Bug 5660: a cancelled addition ended the fallback to a format 1 reference

- **Found by** a model tester, in the simulation. It was never released.
- **Schedule:** an owner's addition to a blob of format 1 fails after its lock. The owner's next `extend` meets the intent, and the resolution commits a tombstone of a reference that never existed.
- **Effect:** that and every later `extend`, `certificate` and `DELETE` got 404. The blob so expired in spite of its owner's extensions, or stayed public after a deletion. Neither outcome of the addition allows the 404.
- **Cause:** any record of the owner ended the fallback.
- **Fix:** only a record that describes content does. The tombstone of a reference that never existed already had a zero metadata hash, by which a deletion answers 404.
- **Test:** `TestCancelledAdditionKeepsTheFallbackToTheLegacyReference`.
