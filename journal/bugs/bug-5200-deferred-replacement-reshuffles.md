# Bug 5200: a deferred replacement reshuffled the cluster when its awaited nodes failed

- **Found by** a model tester, with the controller's in-process cluster.
- **Symptom.** `rotate --fraction 1` awaited four draining nodes. When they stopped, were drained or entered maintenance, the leader moved all 64 slots among the serving nodes in four
  epochs, and replaced none. `status` reported no shortfall.
- **Cause.** The remainder was planned like a new request, which becomes a reshuffle without standby nodes.
- **Fix.** The remainder of a replacement moves only what standby nodes can take, and `last_rotation` records the shortfall.
- **Test.** `TestDeferredReplacementReportsAShortfallInsteadOfReshuffling`.
