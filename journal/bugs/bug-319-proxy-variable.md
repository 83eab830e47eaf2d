# Bug 319: `HTTPS_PROXY` stops the election

**Found by** the model tester `field`, with `field-proxy-variable-stops-controllers`.

**Symptom.** Raft traffic went to the proxy.

**Cause.** etcd's peer transport always uses `http.ProxyFromEnvironment`.

**Fix.** The controller sets `NO_PROXY=*` before etcd starts.

**Test.** `TestRaftTrafficIgnoresTheProxyVariable`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** None.
