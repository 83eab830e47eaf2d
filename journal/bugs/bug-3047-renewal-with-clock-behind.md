# Bug 3047: SIGHUP with a clock that was behind installed an expired certificate

- **Found by** a model tester, as a lead. It was reproduced on real processes, with a build in which the clock of package `identity` could be set back by 400 days.
- **Symptom.** A controller and a node got SIGHUP, and the clock was corrected. `gimbal status` failed with `certificate has expired` until the controller restarted. The node stayed down after its restart.
- **Cause.** A renewal could shorten a certificate if half a year remained by the local clock. That is the signer's clock too, for a controller and for any process on its machine.
- **Fix.** A process refuses any earlier expiry. A first fix exempted a current certificate that seemed not yet valid, which the model tester `authority` showed to
  include those of the first version under that clock (`TestRenewalRefusesToShortenACertificateThatSeemsNotYetValid`).
- **Test.** `TestRenewalRefusesAnEarlierExpiryWhileTheLocalClockIsBehind` fails without the fix and passes with it, as does the run on real processes.
- **Cost.** After a signer's clock was ahead, SIGHUP logs a warning and keeps the longer certificate, until that has a year left. One that the first version signed over 30 days ahead needs a new enrollment. No format changes.
