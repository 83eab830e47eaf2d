# Bug 6161: a read waited 20 s for a paused gateway although another had restarted

- **Symptom.** One of two gateways was down when a download began, and returned. The other then paused. The download took 21 s, and now takes 0.9 s.
- **Cause.** Only the start of a request probed the avoided gateways, so a client's only read had no substitute until its stall timeout.
- **Fix.** A read that finds its gateway silent probes them too.
- **Test.** `TestReadLeavesAPausedGatewayOnceAnotherHasRestarted`.
