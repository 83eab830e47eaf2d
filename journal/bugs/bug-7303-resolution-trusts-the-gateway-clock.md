# Bug 7303: wrong clocks deleted a saved blob without the controller's

- **Found by** a review of the promises at d74b435e, where it was a new exception.
- **Symptom.** An extension fails, and the clocks of over `f` shards and of one gateway are ahead. That gateway's resolution deleted the saved reference.
- **Cause.** The resolution confirmed an expiry by the gateway's clock, whereas invariant I4 requires the controller's.
- **Fix.** Each poll's reply has the leader's wall clock, which a gateway advances by its monotonic clock. The resolution uses that, or the start of the epoch until a reply has it.
- **Test.** `TestResolutionWithEveryClockButTheControllersAheadDeletesNoSavedBlob`.
- **Cost.** 11 bytes per reply. After a failed extension, an expired blob gets 503 instead of 404 from a gateway that has reached no upgraded controller since its start, until the next epoch.

| Option | Why not |
|---|---|
| Use only the signed start of the epoch | The 503 would always last until the next epoch. |
| Commit a copy of the expired record instead of a tombstone | It needs no clock, and passed the short searches of the model. But a node then cannot tell how long it has held no live record, so every resolution took 60 s in the simulation. |
