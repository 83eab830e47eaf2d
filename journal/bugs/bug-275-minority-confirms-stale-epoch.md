# Bug 275: witnesses that had missed an epoch confirmed the previous one

- **Found by** the model tester `witness`, with `witness-majority-revocation-forked`.
- **Symptom.** 3 of 7 witnesses missed a revocation. The others restarted on empty mounts, the leader forked the epochs, and the revoked admin created a token.
- **Cause.** Over a third of the witnesses confirmed a committee, but a mere majority can start an epoch during an outage.
- **Fix.** A confirmation needs half of the witnesses' votes. Over a third still suffices to give gateways the committee.
- **Test.** `TestWitnessesThatMissedAMajoritysEpochDoNotConfirmTheirs` fails without the fix and passes with it. The script passes.
- **Cost.** A new leader also waits for the disks or `declare-lost` if between a third and half of the witnesses are intact.
