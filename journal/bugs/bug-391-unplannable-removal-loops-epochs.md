# Bug 391: a removal without a plan started epochs in a loop, and prevented revocations

- **Found by** the model tester `runbook`, with `runbook-unplannable-removal-loops-epochs`.
- **Symptom.** With two nodes being removed and all others in maintenance, 46 epochs started in 30 s, and `revoke admin` failed.
- **Cause.** The epoch that replaces a failed plan kept the released node, so its removal was due again. Every change needed a successful plan.
- **Fix.** That epoch also unregisters nodes. A change that moves no slots is accepted if planning failed before it.
- **Test.** `TestUnplannableRemovalNeitherRepeatsEpochsNorPreventsARevocation` fails without the fix and passes with it. The script passes with it.
- **Cost.** None.
