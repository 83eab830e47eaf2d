# Bug 8332: a lease outlived a loss that no controller recorded

- **Found by** a tester of [bug 8130](bug-8130-lease-outlives-a-loss.md), at 0699451f, with `hunt-operator-lease-outlives-unrecorded-loss`.
- **Symptom.** Public blobs are lost, declared lost under a leader of d74b435e, and stored again as private. 70 s after every process is upgraded, 7 of 8 are served without a token.
- **Cause.** The fix of bug 8130 read only `LossEpoch`, which that leader does not set. That is the mistake of bug 7471.
- **Fix.** Leases end at `GetIntactEpoch`, so also with the first epoch of an upgraded leader. Until that epoch, the leak is that of d74b435e. A record that an import restores after an unrecorded loss is still listed under its own epoch: the alternative lists every tombstone again after each upgrade.
- **Cost.** The upgrade renews all leases once. Until a holder has done so, upgraded gateways read its blobs from slivers. That was not timed.
- **Test.** `TestTableRefusesALeaseFromBeforeLossesWereRecorded`. The script passes.
