# Bug 328: SIGHUP kills a draining gateway

**Found by** the model tester `operator`, with `operator-sighup-kills-draining-gateway`.

**Symptom.** A download was cut.

**Cause.** `signal.Stop` restored the default action.

**Fix.** The handler stays registered.

**Test.** `TestHangupDoesNotKillADrainingGateway`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** None.
