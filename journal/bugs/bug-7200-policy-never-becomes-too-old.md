# Bug 7200: a policy never became too old

- **Found by** testers, at d74b435e: `edge-blocked-blob-served-after-partition`, `edge-resumed-gateway-serves-blocked-blob`, `edge-cut-off-gateway-renews-blocklist` and `record-edge-serves-blocked-blob`.
- **Symptom.** A gateway that was paused or cut off served blocked blobs and accepted revoked tokens long after the promised 10 s, and renewed its edges' leases meanwhile.
- **Cause.** The policy was confirmed once, at the start. After bug 6400, any one node confirmed it for 25 s, running responses did not check a token's age, and edges ignored it.
- **Fix.** [One age](../design/policy-age.md) of at most 8 s, which adds up across the tiers. That page has the cost.
- **Tests.** `TestGatewayThatIsCutOffStopsServingWithinTheTakedownDelay`, `TestBlockThatAnIsolatedGatewayCanMissIsReportedAsUnenforced`, `TestAgeOfThePolicyAddsUpAcrossTheTiers`,
  `TestLateConfirmationDelaysARequestInsteadOfRefusingIt`, `TestShardsOfAnyPartitionRenewThePolicyWithoutAController` and `TestDeposedLeaderConfirmsNoPolicy`.
- **A replaced test.** `TestPowerLossDuringBatchedWritesLosesNothingAcknowledged` read 125 ms after all nodes had restarted, and passed only because no dial had failed just before. The
  new rounds moved the dials. With the restart delayed by up to 0.9 s, the old code failed it too. It now waits out the dial's backoff of 1 s, and asserts the same statuses.
