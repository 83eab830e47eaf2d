# Bug 7257: `up` started a deployment's controllers

- **Found by** a tester, at d74b435e.
- **Symptom.** With `GIMBAL_DIR` set to an operator's directory, a client command advised `gimbal up`, which started that cluster's controllers from it.
- **Cause.** `up` resumed any directory with a cluster's description.
- **Fix.** It refuses one whose addresses it has not assigned, and the advice names `--gateway` first.
- **Cost.** None.
- **Test.** `TestUpRefusesAnOperatorDirectory`.
