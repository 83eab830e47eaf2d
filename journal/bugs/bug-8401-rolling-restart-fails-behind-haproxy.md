# Bug 8401: the documented restart of two gateways failed reads behind HAProxy

- **Found by** a tester, at 25a950c9, with `check-tools-haproxy-rolling-restart-fails-reads`. The file of d74b435e does the same.
- **Symptom.** 78 of 2,850 reads got 503 in 12 restarts, although a gateway was always ready.
- **Cause.** `rise 2` and `fall 2` both take 0.5 to 1 s, so the draining gateway could fall before the restarted one rose.
- **Fix.** `downinter 200ms rise 1`. The script then had no failure in 2,831 reads, beside 83 with the old file.
- **Test.** `TestHAProxyRecipeRaisesAGatewayBeforeItDropsTheNext` compares the two bounds, since a test of the race would depend on the machine's speed.
- **Cost.** A gateway whose readiness flaps gets requests again after one good check.
