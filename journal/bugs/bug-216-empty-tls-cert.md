# Bug 216: an empty `tls-cert` serves HTTP

**Found by** the model tester `service`, with `service-empty-tls-cert-serves-http`.

**Symptom.** Credentials were accepted in clear.

**Cause.** Only the certificate path was tested.

**Fix.** Either path enables HTTPS, so an empty one is an error.

**Test.** `TestGatewayRefusesAKeyWithAnEmptyCertificatePath`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** None.
