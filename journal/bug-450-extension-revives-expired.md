# Bug 450: a delayed extension revived an expired reference

- **Found by** the model tester `race`, with `race-extension-revives-expired`. A gateway paused between the lookup and the commit, and revived 8 of 8 blobs that had got 404.
- **Cause:** only the first lookup checked that the reference was live.
- **Fix:** a write that needs a live record converts that record's remaining life, by the nodes' clocks, to a deadline on its monotonic clock. After it, the write repeats the lookup instead of signing.
- **Test:** `TestDelayedWriteDoesNotReviveAnExpiredReference`. The script shows 0 of 8.
- **Open** (`TestCommitThatArrivesAfterTheExpiryDoesNotReviveAReference` is its expected failure): a record that was signed in time can arrive late.
  Nodes cannot refuse it for being late. One node may have got it in time and been silent while the others answered 404. They must merge it from that node,
  because they cannot tell it from a certified extension that they have missed. Refusing only the gateway's commit would narrow the case, and turn extensions just before the expiry into 503.
