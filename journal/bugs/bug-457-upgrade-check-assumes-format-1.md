# Bug 457: the upgrade check reported false violations for a release with format 2

- **Found by** a model that ran `gimbal-lab check --upgrade-from` with 253fbd9.
- **Symptom.** 176 violations in a correct upgrade.
- **Cause.** Every request before the last restart was judged by the rules of format 1.
- **Fix.** That applies only if the cluster had format 1 before the first restart.
- **Test.** `TestRollingUpgradeWithinFormat2FailsNoRead` fails without the fix and passes with it.
- **Cost.** That test takes about half a minute.
